//! The calls that change directories.
//!
//! Each locks its directories, looks its names up, and judges by what it has found. The request
//! then carries only the names. On success the kernel amends its cache as if they had still stood
//! for the same inodes.

use std::rc::Rc;

use bytes::Bytes;
use glockworks_fuse::abi::{EntryOut, MakeDirectoryIn, MakeNodeIn, RenameFlagsIn, Stat, opcode};
use nix::errno::Errno;
use zerocopy::IntoBytes;

use super::connection::parse;
use super::dentries::Dentry;
use super::inode::{Inode, part};
use super::lock::{Held, Mode};
use super::permission::WRITE;
use super::walk::{Path, Place, Trust, walk_and_work};
use super::{Result, Thread};

impl Thread {
    /// `target` is for a symbolic link.
    pub(crate) async fn make(&self, path: &Path, mode: u32, target: &[u8]) -> Result<Rc<Dentry>> {
        let node = MakeNodeIn { mode, ..MakeNodeIn::default() };
        let directory = MakeDirectoryIn { mode: mode & !libc::S_IFMT, umask: 0 };
        let (opcode, before, after) = match mode & libc::S_IFMT {
            libc::S_IFDIR => (opcode::MKDIR, directory.as_bytes(), Vec::new()),
            libc::S_IFLNK => (opcode::SYMLINK, &[][..], [target, &[0]].concat()),
            _ => (opcode::MKNOD, node.as_bytes(), Vec::new()),
        };
        let walk = async |trust| self.prepare_to_add(path, trust).await;
        walk_and_work(walk, async |(place, directory, _locked), _| {
            self.check_adding(&directory).await?;
            let parts = [before, &place.name, &[0], &after];
            self.add(&place, self.ask(opcode, directory.node, &parts).await).await
        })
        .await
    }

    pub(crate) async fn link(
        &self,
        from: impl AsyncFn(Trust) -> Result<Rc<Dentry>>,
        to: &Path,
    ) -> Result {
        let walk =
            async |trust| Ok((from(trust).await?.inode()?, self.prepare_to_add(to, trust).await?));
        walk_and_work(walk, async |(inode, (place, directory, _locked)), _| {
            self.check_linking(&inode).await?;
            self.check_adding(&directory).await?;
            if inode.is_directory() {
                return Err(Errno::EPERM);
            }
            let _locked = self.lock(&inode).await;
            if inode.stat.get().links == 0 {
                return Err(Errno::ENOENT);
            }
            let parts = [inode.node.as_bytes(), &place.name, &[0]];
            self.add(&place, self.ask(opcode::LINK, directory.node, &parts).await).await.map(drop)
        })
        .await
    }

    async fn prepare_to_add(&self, path: &Path, trust: Trust) -> Result<(Place, Rc<Inode>, Held)> {
        let place = self.find_place(path, trust).await?;
        let directory = place.parent.inode()?;
        let locked = self.lock(&directory).await;
        if self.look_up_locked(&place, Trust::Nothing).await?.inode().is_ok() {
            return Err(Errno::EEXIST);
        }
        Ok((place, directory, locked))
    }

    /// Takes in the reply to a request for a new name.
    pub(crate) async fn add(&self, place: &Place, reply: Result<Bytes>) -> Result<Rc<Dentry>> {
        let dentries = &self.kernel.dentries;
        if let (Err(Errno::EEXIST), Some(missing)) =
            (&reply, dentries.find(&place.parent, &place.name))
        {
            dentries.invalidate(&missing);
        }
        let entry: EntryOut = parse(&reply?);
        let inode = self.take_in_entry(&entry, None).await;
        let dentry = self.kernel.attach(&place.parent, &place.name, Some(inode))?;
        self.start_timeout(&dentry, &entry);
        place.parent.inode()?.mark_stale(part::SIZE | part::TIMES);
        Ok(dentry)
    }

    pub(crate) async fn remove(&self, path: &Path, is_directory: bool) -> Result {
        let walk = async |trust| self.find_place(path, trust).await;
        let work = walk_and_work(walk, async |place, trust| {
            let directory = place.parent.inode()?;
            let _locked = self.lock(&directory).await;
            let dentry = self.look_up_locked(&place, trust).await?;
            let victim = dentry.inode()?;
            self.check_removing(&directory, &victim, is_directory).await?;
            let _locked = self.lock(&victim).await;
            let opcode = if is_directory { opcode::RMDIR } else { opcode::UNLINK };
            let reply = self.ask(opcode, directory.node, &[&place.name, &[0]]).await;
            self.doubt_if_missing(reply, &[&dentry])?;
            directory.mark_stale(part::SIZE | part::TIMES);
            self.note_removal(&dentry, &victim);
            Ok(())
        });
        let function = if is_directory { "filename_rmdir" } else { "filename_unlinkat" };
        self.within(function, Box::pin(work)).await
    }

    fn doubt_if_missing(&self, reply: Result<Bytes>, dentries: &[&Rc<Dentry>]) -> Result {
        if let Err(Errno::ENOENT | Errno::EINTR) = reply {
            for dentry in dentries.iter().filter(|dentry| dentry.inode().is_ok()) {
                self.kernel.dentries.invalidate(dentry);
                dentry.expire();
            }
        }
        reply.map(drop)
    }

    fn note_removal(&self, dentry: &Rc<Dentry>, victim: &Inode) {
        let links =
            if victim.is_directory() { 0 } else { victim.stat.get().links.saturating_sub(1) };
        victim.note_change();
        victim.stat.update(|stat| Stat { links, ..stat });
        victim.mark_stale(part::TIMES);
        victim.is_dead.set(victim.is_directory());
        dentry.expire();
        self.kernel.dentries.invalidate(dentry);
    }

    pub(crate) async fn rename(&self, from: &Path, to: &Path, flags: u32) -> Result {
        self.activity.rename_flags.set(flags);
        let walk = async |trust| {
            Ok((self.find_place(from, trust).await?, self.find_place(to, trust).await?))
        };
        walk_and_work(walk, async |(from, to), trust| {
            let _locked = self.lock_for_rename(&from.parent, &to.parent).await?;
            let exchanges = flags == libc::RENAME_EXCHANGE;
            let old = self.look_up_locked(&from, trust).await?;
            let moved = old.inode()?;
            let new =
                self.look_up_locked(&to, if exchanges { trust } else { Trust::Nothing }).await?;
            let replaced = new.inode().ok();
            match &replaced {
                Some(_) if flags == libc::RENAME_NOREPLACE => Err(Errno::EEXIST),
                None if exchanges => Err(Errno::ENOENT),
                _ if old.encloses(&to.parent) => Err(Errno::EINVAL),
                _ if new.encloses(&from.parent) && exchanges => Err(Errno::EINVAL),
                _ if new.encloses(&from.parent) => Err(Errno::ENOTEMPTY),
                // The daemon never hears of it.
                Some(replaced) if Rc::ptr_eq(replaced, &moved) => Ok(()),
                _ => self.rename_found((&from, &old), (&to, &new), flags).await,
            }
        })
        .await
    }

    async fn lock_for_rename(&self, from: &Rc<Dentry>, to: &Rc<Dentry>) -> Result<Vec<Held>> {
        if Rc::ptr_eq(from, to) {
            return Ok(vec![self.lock(&*from.inode()?).await]);
        }
        let renaming = self.kernel.renaming.take(self, Mode::Exclusive).await;
        let (outer, inner) = if from.encloses(to) { (from, to) } else { (to, from) };
        Ok(vec![self.lock(&*outer.inode()?).await, self.lock(&*inner.inode()?).await, renaming])
    }

    async fn rename_found(
        &self,
        (from, old): (&Place, &Rc<Dentry>),
        (to, new): (&Place, &Rc<Dentry>),
        flags: u32,
    ) -> Result {
        let (old_directory, new_directory) = (from.parent.inode()?, to.parent.inode()?);
        let (moved, replaced) = (old.inode()?, new.inode().ok());
        let exchanges = flags == libc::RENAME_EXCHANGE;
        let crosses = !Rc::ptr_eq(&old_directory, &new_directory);
        self.check_removing(&old_directory, &moved, moved.is_directory()).await?;
        match &replaced {
            None => self.check_adding(&new_directory).await?,
            Some(replaced) => {
                let like = if exchanges { replaced } else { &moved };
                self.check_removing(&new_directory, replaced, like.is_directory()).await?;
            }
        }
        let travellers = [Some(&moved), replaced.as_ref().filter(|_| exchanges)];
        for directory in travellers.iter().flatten().filter(|it| crosses && it.is_directory()) {
            self.check_access(directory, WRITE).await?;
        }
        // A directory that keeps its parent is not locked.
        let keeps_parent = |inode: &Rc<Inode>| {
            !crosses && inode.is_directory() && (exchanges || Rc::ptr_eq(inode, &moved))
        };
        let mut children: Vec<_> = replaced.iter().chain([&moved]).collect();
        children.sort_by_key(|inode| (!inode.is_directory(), inode.node));
        let mut locked = Vec::new();
        for child in children.into_iter().filter(|child| !keeps_parent(child)) {
            locked.push(self.lock(child).await);
        }

        let more = RenameFlagsIn { flags, padding: 0 };
        let (opcode, more) =
            if flags == 0 { (opcode::RENAME, &[][..]) } else { (opcode::RENAME2, more.as_bytes()) };
        let parts = [new_directory.node.as_bytes(), more, &from.name, &[0], &to.name, &[0]];
        self.doubt_if_missing(self.ask(opcode, old_directory.node, &parts).await, &[old, new])?;
        travellers.iter().flatten().for_each(|inode| inode.mark_stale(part::TIMES));
        old_directory.mark_stale(part::SIZE | part::TIMES);
        new_directory.mark_stale(part::SIZE | part::TIMES);
        let dentries = &self.kernel.dentries;
        match &replaced {
            Some(_) if exchanges => dentries.move_to(new, &from.parent, &from.name),
            Some(replaced) => self.note_removal(new, replaced),
            None => {}
        }
        dentries.move_to(old, &to.parent, &to.name);
        Ok(())
    }
}
