//! Types that are built in *storeys*: each can call those below it, and knows nothing of those above.

/// Lets a storey use the methods and public fields of the one in its `field` as its own.
macro_rules! rests_on {
    ($upper:ident $(<$parameter:ident>)?, $field:ident: $lower:ty) => {
        impl$(<$parameter>)? std::ops::Deref for $upper$(<$parameter>)? {
            type Target = $lower;

            fn deref(&self) -> &$lower {
                &self.$field
            }
        }
    };
}

pub(crate) use rests_on;
