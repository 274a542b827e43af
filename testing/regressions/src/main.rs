//! `library-task CASE [CLASS]` plays one case as the task `writer`, on the region `output` of `$FATEWIRE_DIR`.

use fatewire_client::pipelined::{Op, Time};
use fatewire_client::{Options, Task};
use std::time::{Duration, Instant};

fn main() {
    let (dir, case) = (std::env::var("FATEWIRE_DIR").unwrap(), std::env::args().nth(1).unwrap());
    let options = Options { name: Some("writer".into()), maps: vec!["output".into()], ..Options::default() };
    let task = Task::open(&dir, &Options { class: std::env::args().nth(2), ..options }).unwrap();
    let (region, mut port) = (task.maps()[0].clone(), task.port().unwrap());
    match case.as_str() {
        // Writes half of its output and waits to be killed. With "fork" it first forks a child that only sleeps.
        "fork" | "plain" => {
            port.write(&region, 0, b"half").unwrap();
            if case == "fork" {
                fork_a_sleeper();
            }
            println!("written");
            std::thread::sleep(Duration::from_secs(100));
        }
        "beyond" => {
            let (lane, start) = (port.pipelined(), Instant::now());
            lane.attach(&region).unwrap();
            if let Err(error) = lane.submit(0, region.mapping, Op::Read { page: region.bytes / 4096 }) {
                println!("{error:?}");
            }
            while lane.outstanding() > 0 {
                lane.poll(Time::NEVER, |done| println!("{:?} after {:.0?}", done.result, start.elapsed()));
            }
        }
        "map-data" => println!("{:?}", task.map("data").map(drop)),
        "beyond-blocking" => println!("{:?}", port.discard(&region, u64::MAX, 2)),
        _ => panic!("no case is named {case}"),
    }
    println!("close: {:?}", task.close(0));
}

#[expect(unsafe_code, reason = "the standard library has no fork without an exec")]
fn fork_a_sleeper() {
    // SAFETY: the child makes only async-signal-safe calls.
    unsafe {
        if libc::fork() == 0 {
            libc::sleep(100);
            libc::_exit(0);
        }
    }
}
