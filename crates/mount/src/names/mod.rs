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
use crate::admission::context::Context;
use crate::barriers::gateway::Gateway;
use crate::handles::OpenFiles;
use crate::metadata::MetadataCache;
use crate::pages::cache::PageCache;
use crate::pages::file_data::FileData;
use crate::pages::sizes::SizeCache;
use crate::pages::sizes::gate::SizeGate;

/// Follows calls along their paths, and keeps directories' entries in place.
pub struct Paths<F> {
    pub cx: Rc<Context<F>>,
    pub gateway: Rc<Gateway>,
    pub metadata: Rc<MetadataCache>,
    pub pages: Rc<PageCache>,
    pub sizes: Rc<SizeCache>,
    pub files: Rc<OpenFiles<F>>,
    pub gate: Rc<SizeGate<F>>,
    pub data: Rc<FileData<F>>,
    pub walks: Walks,
    pub last_call_ended: Notify,
}

/// Looks names up, makes them and removes them.
pub struct Names<F> {
    pub cx: Rc<Context<F>>,
    pub gateway: Rc<Gateway>,
    pub metadata: Rc<MetadataCache>,
    pub pages: Rc<PageCache>,
    pub sizes: Rc<SizeCache>,
    pub files: Rc<OpenFiles<F>>,
    pub gate: Rc<SizeGate<F>>,
    pub data: Rc<FileData<F>>,
    pub paths: Rc<Paths<F>>,
}

impl<F> Names<F> {
    pub fn new(data: Rc<FileData<F>>, walks: Walks) -> Rc<Self> {
        let paths = Rc::new(Paths {
            cx: Rc::clone(&data.cx),
            gateway: Rc::clone(&data.gateway),
            metadata: Rc::clone(&data.metadata),
            pages: Rc::clone(&data.pages),
            sizes: Rc::clone(&data.sizes),
            files: Rc::clone(&data.files),
            gate: Rc::clone(&data.gate),
            data,
            walks: walks.after_fencing(),
            last_call_ended: Notify::new(),
        });
        Rc::new(Self {
            cx: Rc::clone(&paths.cx),
            gateway: Rc::clone(&paths.gateway),
            metadata: Rc::clone(&paths.metadata),
            pages: Rc::clone(&paths.pages),
            sizes: Rc::clone(&paths.sizes),
            files: Rc::clone(&paths.files),
            gate: Rc::clone(&paths.gate),
            data: Rc::clone(&paths.data),
            paths,
        })
    }
}
