//! Names in the kernel's cache: lookups, changes, and following other nodes' moves.

mod counts;
pub(crate) mod entries;
pub(crate) mod file_handles;
pub(crate) mod likenesses;
mod moves;
pub(crate) mod pairs;
mod placing;
mod removals;
pub(crate) mod requests;
pub(crate) mod retries;
mod sightings;
mod stand_ins;
mod top_folders;
pub(crate) mod walks;

use std::rc::Rc;

use tokio::sync::Notify;

use self::walks::Walks;
use crate::pages::file_data::FileData;
use crate::storeys::rests_on;

/// The storey of a session that follows calls along their paths, and keeps directories' entries in place.
pub struct Paths<F> {
    data: Rc<FileData<F>>,
    pub walks: Walks,
    pub last_call_ended: Notify,
}

rests_on!(Paths<F>, data: Rc<FileData<F>>);

/// The storey of a session that looks names up, makes them and removes them.
pub struct Names<F> {
    paths: Paths<F>,
}

rests_on!(Names<F>, paths: Paths<F>);

impl<F> Names<F> {
    pub fn new(data: Rc<FileData<F>>, walks: Walks) -> Self {
        Self { paths: Paths { data, walks: walks.after_fencing(), last_call_ended: Notify::new() } }
    }
}
