//! Running the program from huge pages, which all its processes on a machine share.

use std::ops::Range;
use std::time::Duration;

const MADV_COLLAPSE: i32 = 25;
/// The kernel gives up on a page that another process is moving, or that is not yet written back.
const TRIES: u32 = 4;
const PAUSE: Duration = Duration::from_millis(20);

/// Asks for that, and waits while the machine's first process to do so has the program read and copied.
///
/// It needs Linux 6.1, and a file system whose files can have such pages. Otherwise nothing changes.
/// The program must also be laid out for it, as `glockworks`'s `main.rs` sees to.
#[expect(unsafe_code, reason = "there is no safe wrapper for advice on the program's own pages")]
pub fn run_from_huge_pages() {
    // This advice would override the machine's setting.
    let setting = std::fs::read_to_string("/sys/kernel/mm/transparent_hugepage/enabled");
    if !setting.is_ok_and(|it| !it.contains("[never]")) {
        return;
    }
    let maps = std::fs::read_to_string("/proc/self/maps").unwrap_or_default();
    for addresses in fixed_parts(&maps, (run_from_huge_pages as fn() as *const ()).addr()) {
        let start = std::ptr::without_provenance_mut(addresses.start);
        for _ in 0..TRIES {
            // SAFETY: this changes no contents and no protection.
            if unsafe { libc::madvise(start, addresses.len(), MADV_COLLAPSE) } == 0
                || std::io::Error::last_os_error().raw_os_error() != Some(libc::EAGAIN)
            {
                break;
            }
            std::thread::sleep(PAUSE);
        }
    }
}

/// The mappings that cannot be written, of the file that has this address.
fn fixed_parts(maps: &str, address: usize) -> Vec<Range<usize>> {
    let mappings = maps.lines().filter_map(|line| {
        let mut fields = line.split_ascii_whitespace();
        let (start, end) = fields.next()?.split_once('-')?;
        let [start, end] = [start, end].map(|it| usize::from_str_radix(it, 16).ok());
        let (rights, file) = (fields.next()?, (fields.nth(1)?, fields.next()?));
        Some((start?..end?, rights, file))
    });
    let program = mappings.clone().find(|it| it.0.contains(&address)).map(|it| it.2);
    let fixed = mappings.filter(|it| Some(it.2) == program && it.1.starts_with("r-"));
    fixed.map(|it| it.0).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_programs_own_code_and_constants_are_chosen() {
        let maps = "1000-2000 r--p 00000000 fe:00 7 /usr/bin/a b\n\
                    2000-5000 r-xp 00001000 fe:00 7 /usr/bin/a b\n\
                    5000-6000 rw-p 00004000 fe:00 7 /usr/bin/a b\n\
                    6000-7000 rw-p 00000000 00:00 0\n\
                    7000-8000 r-xp 00000000 fe:00 9 /usr/lib/c\n";
        assert_eq!(fixed_parts(maps, 0x3000), [0x1000..0x2000, 0x2000..0x5000]);
        assert_eq!(fixed_parts(maps, 0x9000), []);
    }
}
