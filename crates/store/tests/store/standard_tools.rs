//! Other people's NBD clients work against the store.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::{Command, Output};

use glockworks_disk::nbd::{Request, command, error};
use rand::RngCore;

use crate::rig::{MIB, Rig, filled, run};

fn attempt(command_line: &str) -> Output {
    let mut words = command_line.split(' ');
    let mut command = Command::new(words.next().unwrap());
    command.args(words).output().expect("install libnbd-bin and qemu-utils")
}

fn succeed(command_line: &str) -> String {
    let output = attempt(command_line);
    assert!(output.status.success(), "{command_line}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

/// Writes a file that is random but for a run of zeros, and returns its path and content.
fn image(rig: &Rig) -> (String, Vec<u8>) {
    let mut content = vec![0; 8 << 20];
    rand::rng().fill_bytes(&mut content);
    content[(1 << 20) + 512..5 << 20].fill(0);
    fs::write(rig.path("image"), &content).unwrap();
    (rig.path("image").display().to_string(), content)
}

#[test]
fn libnbd_and_qemu_copy_in_and_out() {
    let rig = Rig::with(8 * MIB, |settings| settings.transport.tls = None);
    let (uri, copy) = (format!("nbd://{}", rig.settings.address), rig.path("copy"));
    let description = succeed(&format!("nbdinfo --list {uri}"));
    for fact in ["export-size: 8388608", "can_flush: true", "can_fua: true", "can_trim: true"] {
        assert!(description.contains(fact), "{description}");
    }
    let copy_out = format!("qemu-img convert -f raw -O raw {uri} {}", copy.display());
    for (copy_in, copy_out) in [
        ("nbdcopy --flush", copy_out.clone()),
        ("nbdcopy --allocated", copy_out),
        ("qemu-img convert -n -f raw -O raw", format!("nbdcopy {uri} {}", copy.display())),
    ] {
        let (image, content) = image(&rig);
        succeed(&format!("{copy_in} {image} {uri}"));
        succeed(&copy_out);
        assert!(fs::read(&copy).unwrap() == content, "{copy_in}");
    }
}

#[test]
fn they_need_a_certificate_and_cannot_write_to_a_disk_in_use() {
    run(async {
        let rig = Rig::with(8 * MIB, |settings| settings.lose_unflushed_writes = false);
        let (address, tls) = (rig.settings.address, rig.path("tls").display().to_string());
        assert!(!attempt(&format!("nbdinfo nbd://{address}")).status.success());

        let uri = format!("nbds://{address}?tls-certificates={tls}");
        let (image, content) = image(&rig);
        succeed(&format!("nbdcopy --flush {image} {uri}"));
        let node = rig.join(1).await;
        assert!(node.read(0, content.len()).await.unwrap() == content);

        assert!(succeed(&format!("nbdinfo {uri}")).contains("is_read_only: true"));
        assert!(!attempt(&format!("nbdcopy {image} {uri}")).status.success());
        succeed(&format!(
            "qemu-img compare --object tls-creds-x509,id=tls,endpoint=client,dir={tls} \
             --image-opts driver=file,filename={image} driver=nbd,host={},port={},tls-creds=tls",
            address.ip(),
            address.port(),
        ));
    });
}

/// A standard client that sends one request at a time.
struct Plain(TcpStream);

impl Plain {
    fn connect(rig: &Rig) -> Self {
        let mut socket = TcpStream::connect(rig.settings.address).unwrap();
        socket.write_all(b"\0\0\0\x03IHAVEOPT\0\0\0\x01\0\0\0\0").unwrap();
        socket.read_exact(&mut [0; 18 + 10]).unwrap();
        Self(socket)
    }

    /// Returns the error, for one sector.
    fn ask(&mut self, command: u16, offset: u64) -> u32 {
        let (mut request, mut reply) = (Vec::new(), [0; 16]);
        Request { command, offset, length: 512, ..Request::default() }.encode(&mut request);
        request.resize(request.len() + if command == command::WRITE { 512 } else { 0 }, 9);
        self.0.write_all(&request).unwrap();
        self.0.read_exact(&mut reply).unwrap();
        let error = u32::from_be_bytes(reply[4..8].try_into().unwrap());
        if command == command::READ && error == 0 {
            self.0.read_exact(&mut [0; 512]).unwrap();
        }
        error
    }
}

#[test]
fn a_reader_is_refused_once_another_has_changed_the_disk_and_while_a_writer_is_connected() {
    run(async {
        let rig = Rig::with(8 * MIB, |settings| settings.transport.tls = None);
        let (mut writer, mut reader) = (Plain::connect(&rig), Plain::connect(&rig));
        assert_eq!(reader.ask(command::READ, 0), 0);
        assert_eq!(writer.ask(command::WRITE, MIB), 0);
        assert_eq!(writer.ask(command::READ, 0), 0);
        assert_eq!(reader.ask(command::READ, 0), error::RESERVED);

        let (node, mut early) = (rig.join(1).await, Plain::connect(&rig));
        assert_eq!(early.ask(command::READ, 0), 0);
        node.write(MIB, filled(1, 512)).await.unwrap();
        assert_eq!(Plain::connect(&rig).ask(command::READ, 0), error::RESERVED);
        let copy = format!("nbdcopy nbd://{} null:", rig.settings.address);
        assert!(!attempt(&copy).status.success());

        node.preempt(glockworks_disk::Key(1)).await.unwrap();
        assert_eq!(early.ask(command::READ, 0), error::RESERVED);
        succeed(&copy);
    });
}

#[test]
#[should_panic(expected = "a new reader was refused")]
fn a_new_reader_may_begin_anywhere_after_a_copy_was_killed() {
    run(async {
        let mut rig = Rig::with(8 * MIB, |settings| settings.transport.tls = None);
        assert_eq!(Plain::connect(&rig).ask(command::READ, 0), 0);
        rig.restart();
        assert_eq!(Plain::connect(&rig).ask(command::READ, 512), 0, "a new reader was refused");
    });
}

#[test]
fn a_reader_that_reconnects_after_a_whole_mount_is_refused() {
    run(async {
        let mut rig = Rig::with(8 * MIB, |settings| settings.transport.tls = None);
        assert_eq!(Plain::connect(&rig).ask(command::READ, 0), 0);
        assert_eq!(Plain::connect(&rig).ask(command::READ, 512), 0, "nothing has changed yet");
        let node = rig.join(1).await;
        node.write(0, filled(1, 1024)).await.unwrap();
        node.preempt(glockworks_disk::Key(1)).await.unwrap();
        let rest = Plain::connect(&rig).ask(command::READ, 512);
        assert_eq!(rest, error::RESERVED, "the copy has parts of two moments");

        drop(node);
        rig.restart();
        let mut resumed = Plain::connect(&rig);
        assert_eq!([512, 0].map(|at| resumed.ask(command::READ, at)), [error::RESERVED; 2]);
        succeed(&format!("nbdcopy nbd://{} null:", rig.settings.address));
        assert_eq!(Plain::connect(&rig).ask(command::READ, 512), error::RESERVED);
        fs::remove_file(rig.settings.directory.join("unfinished-copy")).unwrap();
        assert_eq!(Plain::connect(&rig).ask(command::READ, 512), 0);
    });
}

#[test]
fn a_standard_clients_write_outlives_the_store_without_a_flush() {
    run(async {
        let mut rig = Rig::with(8 * MIB, |settings| {
            (settings.transport.tls, settings.lose_unflushed_writes) = (None, false);
        });
        assert_eq!(Plain::connect(&rig).ask(command::WRITE, 0), 0);
        rig.restart();
        assert_eq!(rig.open().await.read(0, 512).await, Ok(filled(9, 512)));
    });
}

#[test]
fn a_write_past_the_end_has_no_space_and_part_of_a_sector_is_invalid() {
    let rig = Rig::with(8 * MIB, |settings| settings.transport.tls = None);
    let mut client = Plain::connect(&rig);
    assert_eq!(client.ask(command::WRITE, 8 * MIB), error::NO_SPACE);
    assert_eq!(client.ask(command::WRITE_ZEROES, 8 * MIB), error::NO_SPACE);
    assert_eq!(client.ask(command::READ, 8 * MIB), error::INVALID);
    assert_eq!(client.ask(command::TRIM, 8 * MIB), error::INVALID);
    assert_eq!(client.ask(command::WRITE, 100), error::INVALID);
}
