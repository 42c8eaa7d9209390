//! Large types are built in storeys. See journal/storeys.md.

/// Lets a layer's type use all that the layers beneath it offer. None of those can reach it in turn.
#[macro_export]
macro_rules! stands_on {
    ($upper:ident.$field:ident: $lower:ident) => {
        impl std::ops::Deref for $upper {
            type Target = std::rc::Rc<$lower>;

            fn deref(&self) -> &Self::Target {
                &self.$field
            }
        }
    };
}
