//! The daemon's references to pages, which keep them alive once they have left the cache.
//!
//! A [`Frame`] may cross threads, and a page of the model may not. So a frame is a place in a table.

use std::cell::RefCell;
use std::io;
use std::rc::Rc;

use glockworks_machine::{Frame, View};
use slab::Slab;

use super::pages::Page;

thread_local! {
    static PAGES: RefCell<Slab<Rc<Page>>> = const { RefCell::new(Slab::new()) };
}

struct Reference {
    place: usize,
    length: usize,
}

pub fn frame_of(page: Rc<Page>, length: usize) -> Box<dyn Frame> {
    Box::new(Reference { place: PAGES.with_borrow_mut(|pages| pages.insert(page)), length })
}

impl Frame for Reference {
    fn length(&self) -> usize {
        self.length
    }

    fn contents<'a>(&self, view: &'a mut View) -> io::Result<&'a [u8]> {
        view.bytes =
            PAGES.with_borrow(|pages| pages[self.place].data.borrow()[..self.length].to_vec());
        Ok(&view.bytes)
    }
}

impl Drop for Reference {
    fn drop(&mut self) {
        let _the_thread_may_be_ending =
            PAGES.try_with(|pages| pages.borrow_mut().remove(self.place));
    }
}
