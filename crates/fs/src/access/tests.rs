//! The rules that real mounts cannot easily be made to reach.

use libc::{S_IFDIR, S_IFIFO, S_IFREG};

use super::*;
use crate::interface::{AttributeChanges, Error, NewInode, NewTime};

const USER: u32 = 1000;
const CREW: u32 = 50;

fn inode(mode: u32, user: u32, group: u32) -> Permissions {
    Protection { inode: InodeId(7), mode, user, group, lists: Lists::default() }.into()
}

fn with(details: Details) -> Credentials {
    Credentials { details: Some(details), ..Credentials::new(USER, USER) }
}

fn ordinary() -> Details {
    Details { groups: Some(vec![CREW]), ..Details::assumed(USER) }
}

fn capable(capabilities: Capabilities) -> Credentials {
    with(Details { capabilities, ..ordinary() })
}

#[test]
fn a_request_alone_decides_unless_a_group_or_a_capability_could_matter() {
    let read = |file| Credentials::new(USER, USER).may_access(&file, Rights::READ);
    for file in [inode(0o400, USER, 0), inode(0o040, 0, USER), inode(0o044, 0, CREW)] {
        assert_eq!(read(file), Ok(()));
    }
    for file in [inode(0o040, 0, CREW), inode(0o004, 0, CREW), inode(0o044, USER, 0)] {
        assert_eq!(read(file), Err(Error::Undecided));
    }
}

#[test]
fn a_caller_whose_groups_are_unknown_is_neither_a_member_nor_a_stranger() {
    for (mode, for_a_member) in [(0o040, Ok(())), (0o004, Err(Error::Denied))] {
        let read = |details| with(details).may_access(&inode(mode, 0, CREW), Rights::READ);
        assert_eq!(read(ordinary()), for_a_member);
        assert_eq!(read(Details::assumed(USER)), Err(Error::Denied));
    }
}

#[test]
fn the_kernels_verdict_stands_only_for_what_it_judged() {
    let (directory, mut caller) = (inode(S_IFDIR | 0o1770, 0, CREW), with(Details::assumed(USER)));
    caller.passed.push(*directory);
    assert_eq!(caller.may_change_names(&directory), Ok(()));
    let regrouped = Protection { group: 0, ..*directory }.into();
    assert_eq!(caller.may_change_names(&regrouped), Err(Error::Denied));
    assert_eq!(caller.may_remove(&directory, &inode(S_IFREG, USER, 0)), Ok(()));
    assert_eq!(caller.may_remove(&directory, &inode(S_IFREG, 0, 0)), Err(Error::NotPermitted));
}

#[test]
fn each_capability_gives_only_its_own_rights() {
    let file = inode(S_IFREG, 0, 0);
    let rights = |capability| {
        [Rights::READ, Rights::WRITE, Rights::EXECUTE]
            .map(|wanted| capable(capability).may_access(&file, wanted).is_ok())
    };
    assert_eq!(rights(Capabilities::DAC_READ_SEARCH), [true, false, false]);
    assert_eq!(rights(Capabilities::DAC_OVERRIDE), [true, true, false]);
    assert_eq!(rights(Capabilities::FOWNER), [false; 3]);
    let chmod = AttributeChanges { permissions: Some(0o777), ..AttributeChanges::default() };
    let chown = AttributeChanges { user: Some(USER), ..AttributeChanges::default() };
    let changes =
        |capability| [chmod, chown].map(|it| capable(capability).may_change(&file, it).is_ok());
    assert_eq!(changes(Capabilities::FOWNER), [true, false]);
    assert_eq!(changes(Capabilities::CHOWN), [false, true]);
}

#[test]
fn a_writer_may_touch_a_file_but_not_choose_its_times() {
    let set = |accessed| {
        let asked =
            AttributeChanges { accessed, modified: Some(NewTime::Now), ..Default::default() };
        with(ordinary()).may_change(&inode(S_IFREG | 0o666, 0, 0), asked).map(drop)
    };
    assert_eq!(set(Some(NewTime::Now)), Ok(()));
    assert_eq!(set(None), Err(Error::NotPermitted));
}

#[test]
fn links_to_the_files_of_others_follow_the_machines_setting() {
    assert_eq!(with(ordinary()).may_link(&inode(S_IFREG | 0o660, 0, CREW)), Ok(()));
    for mode in [S_IFREG | 0o640, S_IFREG | 0o4666, S_IFREG | 0o2676, S_IFIFO | 0o666] {
        let link = |protects_hard_links| {
            with(Details { protects_hard_links, ..ordinary() }).may_link(&inode(mode, 0, CREW))
        };
        assert_eq!((link(true), link(false)), (Err(Error::NotPermitted), Ok(())));
    }
}

#[test]
fn a_planted_file_is_refused_as_the_machines_setting_says_even_to_root() {
    let planted = inode(S_IFREG | 0o666, USER, USER);
    let is_reused = |mode| {
        [0, 1, 2].map(|protects_regular_files| {
            let details = Some(Details { protects_regular_files, ..Details::assumed(0) });
            let root = Credentials { details, ..Credentials::new(0, 0) };
            root.may_reuse(&inode(S_IFDIR | mode, 0, 0), &planted).is_ok()
        })
    };
    assert_eq!(is_reused(0o777), [true, true, true]);
    assert_eq!(is_reused(0o1770), [true, true, false]);
    assert_eq!(is_reused(0o1777), [true, false, false]);
}

#[test]
fn a_new_program_cannot_run_as_an_inherited_group_that_its_maker_is_not_in() {
    let mode = S_IFREG | 0o2755;
    let new = NewInode { mode, user: USER, group: USER, ..NewInode::default() };
    let made = |group| with(ordinary()).may_create(&inode(S_IFDIR | 0o2777, 0, group), &new);
    assert_eq!([CREW, 0].map(|group| made(group).unwrap().mode), [mode, S_IFREG | 0o755]);
}

/// A file of root's and of group 0, whose owning group gets nothing.
fn listed(mode: u32, named: &[(Tag, Option<u32>, u16)]) -> Permissions {
    let mut entries = named.to_vec();
    entries
        .extend([Tag::Owner, Tag::OwningGroup, Tag::Mask, Tag::Others].map(|tag| (tag, None, 0)));
    entries.sort_by_key(|entry| entry.0 as u16);
    let lists = Lists::default().with(ListKind::Access, true);
    let protection = Protection { lists, ..*inode(S_IFREG | mode, 0, 0) };
    Permissions { protection, list: Some(Rc::new(AccessList::new(&entries).unwrap())) }
}

#[test]
fn a_users_entry_comes_before_the_groups_and_the_mask_limits_both() {
    let (own, crew) = (|rights| (Tag::User, Some(USER), rights), (Tag::Group, Some(CREW), 6));
    let write = |file| with(ordinary()).may_access(&file, Rights::WRITE).is_ok();
    assert!(write(listed(0o660, &[crew])) && write(listed(0o660, &[own(2)])));
    assert!(!write(listed(0o666, &[own(4), crew])));
    assert!(!write(listed(0o646, &[crew])) && !write(listed(0o646, &[own(6)])));
}

#[test]
fn the_rights_of_two_groups_do_not_add_up() {
    let file = listed(0o666, &[(Tag::Group, Some(CREW), 4), (Tag::Group, Some(USER), 2)]);
    let may = |rights| with(ordinary()).may_access(&file, rights).is_ok();
    assert!(may(Rights::READ) && may(Rights::WRITE) && !may(Rights::READ | Rights::WRITE));
}

#[test]
fn nobody_is_let_in_for_want_of_their_groups_or_of_the_list() {
    let file = listed(0o644, &[(Tag::Group, Some(CREW + 1), 0)]);
    assert_eq!(with(ordinary()).may_access(&file, Rights::READ), Ok(()));
    assert_eq!(with(Details::assumed(USER)).may_access(&file, Rights::READ), Err(Error::Denied));
    assert_eq!(with(ordinary()).may_access(&(*file).into(), Rights::READ), Err(Error::Undecided));
}

#[test]
fn the_kernels_verdict_does_not_outlast_the_list_that_it_went_by() {
    let (mut file, mut caller) = (listed(0o644, &[(Tag::User, Some(USER), 0)]), with(ordinary()));
    caller.passed.push(*file);
    file.protection.lists = file.lists.restamped(0);
    assert_eq!(caller.may_access(&file, Rights::READ), Err(Error::Denied));
}
