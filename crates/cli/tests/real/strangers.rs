//! Whoever does not belong gets a closed connection and a line in the log, and harms nothing.

use std::io::{ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpStream};

use glockworks_cli::Wiring;
use glockworks_net::{Authority, Network, Service, TcpNetwork, Tls, Transport};
use glockworks_runtime::{block_on, timeout};
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};

use crate::farm::{Farm, eventually, is_running, seconds};

fn send_garbage(address: SocketAddr) {
    let mut noise = vec![0; 100_000];
    SmallRng::seed_from_u64(1).fill_bytes(&mut noise);
    for garbage in
        [&noise[..], &[0xff; 4096], b"NONSENSE that is long enough to be a greeting\r\n\r\n"]
    {
        let mut stream = TcpStream::connect(address).unwrap();
        stream.set_read_timeout(Some(seconds(15))).unwrap();
        // The other side may well hang up before all is sent.
        stream.write_all(garbage).ok();
        let ending = stream.read_to_end(&mut Vec::new()).map_err(|error| error.kind());
        assert!(matches!(ending, Ok(_) | Err(ErrorKind::ConnectionReset)), "{address}: {ending:?}");
    }
}

/// Says something meaningless, if it gets that far.
fn assert_turned_away(transport: Transport, address: SocketAddr, service: Service) {
    block_on(async {
        if let Ok(mut connection) = TcpNetwork::new(transport).connect(address, service).await {
            connection.sender.send(&[0xff_u8; 32]);
            let answer = timeout(seconds(15), connection.receiver.receive::<()>()).await;
            assert!(matches!(answer, Ok(Err(_))), "{address}: {answer:?}");
        }
    });
}

fn assault(flags: &str) {
    let farm = Farm::start(flags);
    let config = farm.config();
    let mut bench = farm.run("bench locks --json --nodes 4 --seconds 6 --rate 2000");
    bench.wait_for_line("ready");
    let status = farm.run("status --json").json();
    let member: SocketAddr = status["nodes"][0]["address"].as_str().unwrap().parse().unwrap();
    let (store, master) = (config.store().unwrap().address, config.masters.addresses[0]);
    let etcd = config.etcd.addresses[0];
    let _silent = [store, master, member, etcd].map(|address| TcpStream::connect(address).unwrap());

    let logged = |log: &dyn Fn() -> String, act: &dyn Fn()| {
        let before = log().len();
        act();
        eventually("the refusal is logged", seconds(5), || log().len() > before);
    };
    let (master_log, member_log) = (|| farm.log("master-0"), || bench.output());
    logged(&|| farm.log("store"), &|| send_garbage(store));
    logged(&master_log, &|| send_garbage(master));
    logged(&member_log, &|| send_garbage(member));
    send_garbage(etcd);

    let ours = Wiring::new(&config, None).unwrap().transport;
    let forged = Authority::generate().unwrap().issue("glockworks", &[]).unwrap();
    let forged = Transport { tls: Some(Tls::new(&forged).unwrap()), ..ours.clone() };
    let neighbours = Transport { cluster_id: ours.cluster_id ^ 1, ..ours.clone() };
    for transport in [forged, neighbours, ours] {
        logged(&master_log, &|| assert_turned_away(transport.clone(), master, Service::Locks));
        logged(&member_log, &|| assert_turned_away(transport.clone(), member, Service::Calls));
    }

    let report = bench.json();
    assert_eq!([&report["failed"], &report["conflicts"]], [0, 0]);
    assert!(["store", "master-0", "etcd-0"].iter().all(|name| is_running(farm.pid(name))));
    farm.stop_and_check();
}

#[test]
fn strangers_and_garbage_harm_nothing() {
    assault("--nodes 0");
}

#[test]
fn strangers_and_garbage_harm_nothing_without_tls() {
    assault("--nodes 0 --no-tls");
}

#[test]
fn the_store_and_etcd_serve_only_those_with_the_clusters_certificate() {
    let farm = Farm::start("--nodes 0");
    let config = farm.config();
    let authority = farm.path("tls/ca-cert.pem");
    let shell = |script: String| {
        crate::farm::Job::start(std::process::Command::new("sh").args(["-c", &script]))
    };
    let etcdctl = format!(
        "etcdctl --dial-timeout 1s --command-timeout 2s --endpoints https://{} --cacert {} get x",
        config.etcd.addresses[0],
        authority.display(),
    );
    let tls = config.tls_folder().display().to_string();
    shell(etcdctl.clone()).fails();
    shell(format!("{etcdctl} --cert {tls}/client-cert.pem --key {tls}/client-key.pem")).succeeds();
    shell(format!("nbdinfo --size nbd://{}", config.store().unwrap().address)).fails();
    shell(format!(
        "qemu-img info --object tls-creds-x509,id=tls,endpoint=client,dir={tls} \
        --image-opts driver=nbd,host={},port={},tls-creds=tls",
        config.store().unwrap().address.ip(),
        config.store().unwrap().address.port()
    ))
    .succeeds();
}
