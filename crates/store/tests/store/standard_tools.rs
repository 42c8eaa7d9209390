//! Other people's NBD clients work against the store.

use std::fs;
use std::process::{Command, Output};

use rand::RngCore;

use crate::rig::{MIB, Rig, run};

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
