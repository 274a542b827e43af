//! The test with which every porter begins. Some kernels skip a program while another thread sleeps in it on the same core,
//! and a thread would then change its memory unseen.

use std::io;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::{Duration, Instant};

use fatewire_sys::bells::{Bells, Heard, Sleeper};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{CWD, Mode, OFlags, ResolveFlags, openat2};
use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity, set_no_new_privs};

use crate::protocol::Place;
use crate::steering::Steering;

const THREADS: usize = 2;
/// The longest wait for a thread that has neither stopped nor run on. It is short of the kernel's timeout for a bell.
const PATIENCE: Duration = Duration::from_secs(20);

/// Has two threads of this process join the task on one core, and checks that both wait at once in each place.
pub fn run(bells: &Bells, steering: &Steering) -> io::Result<()> {
    let finished = AtomicUsize::new(0);
    let (_, holder) = next_bell(bells, &finished)?.ok_or_else(|| io::Error::other("the bells could not be mapped"))?;
    bells.wake(holder)?;

    let mut core = CpuSet::new();
    core.set(sched_getcpu());
    let visit = || {
        let joined = bells
            .disown()
            .and_then(|()| Ok(sched_setaffinity(None, &core).and(set_no_new_privs(true))?))
            .and_then(|()| steering.join(false));
        // This call is watched, and fails.
        let _ = openat2(CWD, c"", OFlags::empty(), Mode::empty(), ResolveFlags::empty());
        let left = steering.set_lent(rustix::thread::gettid().as_raw_pid(), true);
        finished.fetch_add(1, SeqCst);
        joined.and(left)
    };
    let has_passed = std::thread::scope(|scope| {
        let visitors = [(); THREADS].map(|()| scope.spawn(visit));
        let mut has_passed = true;
        for place in [Place::Entry, Place::Exit, Place::Summoned] {
            let mut sleepers = Vec::new();
            while sleepers.len() < THREADS
                && let Some((bell, sleeper)) = next_bell(bells, &finished)?
            {
                if bell == 0 { bells.wake(sleeper)? } else { sleepers.push((bell, sleeper)) }
            }
            has_passed &= sleepers.len() == THREADS;
            for (bell, sleeper) in sleepers {
                has_passed &= steering.inspect(bell).is_ok_and(|stop| stop.place == place)
                    && (place != Place::Exit || steering.summon_ringer(bell).is_ok());
                steering.mark_answered(bell, has_passed && place == Place::Entry)?;
                bells.wake(sleeper)?;
            }
        }
        visitors.into_iter().try_for_each(|it| it.join().expect("a panic ends the process")).map(|()| has_passed)
    })?;
    if has_passed {
        Ok(())
    } else {
        Err(io::Error::other("this kernel skips a BPF program while another thread sleeps in it"))
    }
}

/// Waits for a bell. Returns `None` if a thread has finished, or if none rings in time.
fn next_bell(bells: &Bells, finished: &AtomicUsize) -> io::Result<Option<(u32, Sleeper)>> {
    let began = Instant::now();
    loop {
        match bells.next()? {
            Some(Heard::Bell(bell, sleeper)) => return Ok(Some((bell, sleeper))),
            None if finished.load(SeqCst) > 0 || began.elapsed() > PATIENCE => return Ok(None),
            _ => poll(&mut [PollFd::new(bells, PollFlags::IN)], Some(&Timespec { tv_sec: 0, tv_nsec: 10_000_000 }))?,
        };
    }
}
