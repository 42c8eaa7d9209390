//! Appends to one log, which may be deleted meanwhile: no line is lost, torn, doubled or moved.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use bytes::Bytes;
use glockworks_cluster::Incarnation;
use glockworks_fs::interface::{InodeId, WriteAt};
use libc::S_IFREG;

use super::Stage;
use crate::files::call::{Answer, Call, Data};
use crate::files::mount::{Mount, Outcome};
use crate::world::world;

const LONGEST_LOG: u64 = 4 << 20;

struct Line {
    text: Bytes,
    author: Incarnation,
    has_returned: bool,
    least_offset: u64,
    /// Known once the append has said so, or a reader has found it.
    offset: Option<u64>,
    /// Synced, or seen by another node.
    is_safe: bool,
}

impl Line {
    fn place(&mut self, number: usize, offset: u64) {
        assert!(
            offset >= self.least_offset,
            "line {number} went to {offset}, before an earlier one"
        );
        assert_eq!(*self.offset.get_or_insert(offset), offset, "line {number} moved");
    }
}

struct Log<'a> {
    stage: &'a Stage<'a>,
    inode: InodeId,
    lines: RefCell<Vec<Line>>,
}

pub async fn play(stage: &Stage<'_>) {
    let world = world();
    let (name, inode) = stage.simulation.make_safely(stage.directory, S_IFREG).await;
    let log = Log { stage, inode, lines: RefCell::default() };
    let (is_doomed, is_deleted) = (world.dice.one_in(3), Cell::new(false));
    let act = async |mount: &Rc<Mount>| {
        for _ in stage.lines() {
            stage.simulation.rest().await;
            match world.dice.below(16) {
                0 if is_doomed && !is_deleted.replace(true) => {
                    drop(mount.must(Call::Unlink(name.clone())).await?);
                }
                0..4 => log.check(mount).await?,
                _ => log.append(mount).await?,
            }
        }
        log.check(mount).await
    };
    let visit = async |mount: &Rc<Mount>| {
        let found = mount.with_open(inode, act(mount)).await?;
        assert!(
            found.is_some() || is_deleted.get(),
            "{inode:x?} is gone, though nobody deleted it"
        );
        Ok(())
    };
    stage.cast(visit).await;
    if !is_deleted.get() {
        stage.persist(async |mount| log.check(mount).await).await;
    }
}

impl Log<'_> {
    async fn append(&self, mount: &Rc<Mount>) -> Outcome<()> {
        let (world, number) = (world(), self.lines.borrow().len());
        let filler = "-".repeat(world.dice.magnitude(0..6000) as usize);
        let text = Bytes::from(format!("{number} {filler}\n"));
        let least_offset = self.certain_length(mount);
        let line = Line {
            least_offset,
            text: text.clone(),
            author: mount.who(),
            has_returned: false,
            offset: None,
            is_safe: false,
        };
        self.lines.borrow_mut().push(line);
        let answer = mount.must(Call::Write(self.inode, WriteAt::End, Data(text))).await?;
        self.lines.borrow_mut()[number].has_returned = true;
        if let Answer::Number(offset) = answer {
            self.lines.borrow_mut()[number].place(number, offset);
        }
        if world.dice.one_in(4) {
            mount.must(Call::Sync(self.inode)).await?;
            self.lines.borrow_mut()[number].is_safe = true;
        }
        Ok(())
    }

    /// The end of the last line that `mount` is sure to find, whoever crashes.
    fn certain_length(&self, mount: &Mount) -> u64 {
        let lines = self.lines.borrow();
        let certain = lines.iter().filter(|line| line.is_safe || line.author == mount.who());
        certain.filter_map(|line| Some(line.offset? + line.text.len() as u64)).max().unwrap_or(0)
    }

    async fn check(&self, mount: &Rc<Mount>) -> Outcome<()> {
        let state = |line: &Line| (line.has_returned, line.is_safe);
        let before: Vec<_> = self.lines.borrow().iter().map(state).collect();
        let (inode, cached) = (self.inode, world().dice.one_in(2));
        let text = mount.must(Call::Read { inode, bytes: 0..LONGEST_LOG, cached }).await?.data();

        let mut lines = self.lines.borrow_mut();
        let (mut found, mut offset) = (BTreeMap::new(), 0);
        for read in text.split_inclusive(|&byte| byte == b'\n') {
            let head = String::from_utf8_lossy(&read[..read.len().min(12)]);
            let number = head.split(' ').next().and_then(|number| number.parse::<usize>().ok());
            let number = number.filter(|&at| lines.get(at).is_some_and(|line| line.text == read));
            let number =
                number.unwrap_or_else(|| panic!("{inode:x?} is torn at {offset}: {head:?}"));
            assert!(found.insert(number, offset).is_none(), "{inode:x?} has line {number} twice");
            let line = &mut lines[number];
            line.place(number, offset);
            line.is_safe |= line.author != mount.who();
            offset += read.len() as u64;
        }
        for (number, (had_returned, was_safe)) in before.into_iter().enumerate() {
            let is_due =
                was_safe || had_returned && !self.stage.simulation.is_lost(lines[number].author);
            assert!(!is_due || found.contains_key(&number), "{inode:x?} lacks line {number}");
        }
        Ok(())
    }
}
