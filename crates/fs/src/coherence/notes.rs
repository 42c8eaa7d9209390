//! Room in an inode's state for what the layers above keep about it, each under its own type.

use std::any::Any;
use std::cell::RefCell;
use std::rc::Rc;

use smallvec::SmallVec;

#[derive(Default)]
pub(crate) struct Notes(RefCell<SmallVec<[Rc<dyn Any>; 1]>>);

impl Notes {
    pub(crate) fn get<T: Default + 'static>(&self) -> Rc<T> {
        self.find().unwrap_or_else(|| {
            let note = Rc::<T>::default();
            self.0.borrow_mut().push(Rc::clone(&note) as Rc<dyn Any>);
            note
        })
    }

    pub(crate) fn find<T: 'static>(&self) -> Option<Rc<T>> {
        self.0.borrow().iter().find_map(|note| Rc::clone(note).downcast().ok())
    }

    pub(super) fn clear(&self) {
        self.0.take();
    }
}
