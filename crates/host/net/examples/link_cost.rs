//! Measures the cost of handshakes, and of pages echoed over loopback, with and without TLS.
//!
//! Both ends run in this process, so the CPU times include both. Run it with `--release`.

use fatewire_net::{Authority, Driver, Listener, now};
use fatewire_wire::{Endpoint, Event, Io, Lane, PAGE_SIZE, Time};
use rustix::time::{ClockId, clock_gettime};
use std::time::Duration;

const HANDSHAKES: u32 = 5000;
const PAGES: u32 = 1_000_000;
const IN_FLIGHT: u32 = 64;

fn main() -> std::io::Result<()> {
    let (authority, listener) = (Authority::generate(), Listener::bind(([127, 0, 0, 1], 0).into())?);
    let echo = Endpoint { name: "echo".into(), address: listener.address(), lane: Lane::Control };
    let mut server: Driver = Driver::new(&authority.part("echo"))?;
    server.listen(listener)?;
    std::thread::spawn(move || {
        loop {
            server.poll(Time::NEVER, |_, event, io| {
                if let Event::Frame(link, frame) = event {
                    io.send(link, frame, &[]);
                }
            });
        }
    });

    for kind in ["plain", "TLS"] {
        let mut client: Driver = Driver::new(&authority.operator())?;
        if kind == "TLS" {
            client.encrypt_local();
        }
        let dial = |io: &mut Driver| {
            let link = io.dial(&echo);
            io.send(link, b"hello", &[]);
        };
        for _ in 0..IN_FLIGHT {
            dial(&mut client);
        }
        measure(&format!("{kind} handshakes"), HANDSHAKES, &mut client, |link, more, io| {
            io.close(link);
            if more {
                dial(io);
            }
        });

        let link = client.dial(&echo);
        for _ in 0..IN_FLIGHT {
            client.send(link, &[1; PAGE_SIZE], &[]);
        }
        measure(&format!("{kind} pages, there and back"), PAGES, &mut client, |link, more, io| {
            if more {
                io.send(link, &[1; PAGE_SIZE], &[]);
            }
        });
    }
    Ok(())
}

/// Waits for `count` echoes, and prints their cost. `next` is called for each echo, with whether it should start
/// another.
fn measure(what: &str, count: u32, client: &mut Driver, next: impl Fn(fatewire_wire::LinkId, bool, &mut Driver)) {
    let cpu = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).expect("CPU time is positive");
    let (start, cpu_start, mut left) = (now(), cpu(), count);
    while left > 0 {
        client.poll(Time::NEVER, |_, event, io| match event {
            Event::Frame(link, _) => {
                left -= 1;
                next(link, left >= IN_FLIGHT, io);
            }
            _ => panic!("a link failed: {:?}", io.take_failure()),
        });
    }
    let rate = f64::from(count) / now().since(start).as_secs_f64();
    println!("{what}: {rate:.0} a second, {:.2?} of CPU each", (cpu() - cpu_start) / count);
}
