//! The floor under any request's wait: a bare TCP round trip on this machine, at the same time.

use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::time::Duration;

use crate::bench::measure::{Waits, now_ns};

pub fn round_trips_until(end_ns: u64) -> io::Result<Waits> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
    let mut near = TcpStream::connect(listener.local_addr()?)?;
    let (mut far, _) = listener.accept()?;
    near.set_nodelay(true)?;
    far.set_nodelay(true)?;
    std::thread::spawn(move || {
        let mut message = [0; 64];
        while far.read_exact(&mut message).and_then(|()| far.write_all(&message)).is_ok() {}
    });

    let mut waits = Waits::default();
    let mut message = [0; 64];
    while now_ns() < end_ns {
        // Like a client, this thread sleeps between its requests.
        std::thread::sleep(Duration::from_millis(1));
        let sent_ns = now_ns();
        near.write_all(&message)?;
        near.read_exact(&mut message)?;
        waits.add(now_ns() - sent_ns);
    }
    Ok(waits)
}
