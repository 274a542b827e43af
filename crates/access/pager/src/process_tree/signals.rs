//! Forwards the signals that the pager receives to its program.

use fatewire_sys::child::Received;
use fatewire_sys::thread::Tid;
use fatewire_sys::{companion, proc};

use super::first::First;
use super::job_control::is_stop;
use crate::guard::Guard;
use crate::trace::{Stops, Tracer};

/// Whether sending this signal does nothing while it is pending.
fn merges(signal: i32) -> bool {
    signal <= libc::SIGSYS && signal != libc::SIGCONT && !is_stop(signal)
}

/// Forwards a signal to the program, unless the program got its own copy as a member of the same process group.
pub fn forward(received: Received, first: &mut First, tracer: &mut Tracer, stops: &mut Stops) {
    let Received { signal, sender, is_wake_up, value } = received;
    if signal == libc::SIGCHLD || sender == Some(std::process::id()) {
        return;
    }
    let guard = tracer.control.guard.as_ref();
    let is_for_hold = signal == libc::SIGCONT && guard.zip(sender).is_some_and(|(it, by)| it.is_for_hold(by));
    let is_to_group = !is_wake_up && !is_for_hold && guard.is_some_and(|guard| guard.has_got(signal));
    if signal == libc::SIGCONT {
        if guard.is_some_and(Guard::wake) && (is_wake_up || is_for_hold) {
            first.job.note_waking();
        }
        if is_for_hold {
            first.job.wake_for_hold();
        }
        // If another is pending, the job may have had SIGSTOP since this one was read.
        if is_wake_up || is_for_hold || companion::pending().contains(&libc::SIGCONT) {
            return;
        }
    }
    first.forwarded.received(signal);
    let undoes_stop = first.job.note_receipt(signal, sender);
    if is_to_group && !first.has_ended() && first.job.has_left_group() {
        return first.job.signal_own_group(signal);
    }
    if signal == libc::SIGTSTP && sender.is_none() && !first.has_ended() {
        first.job.stop_for_own_session();
    }
    // A terminal signals the whole process group, so kernel signals are not forwarded. The exceptions are an
    // inherited alarm, and a hangup, which only the session leader gets.
    let pager = Tid::own_process();
    if sender.is_none() && !(signal == libc::SIGALRM || (signal == libc::SIGHUP && pager.leads_session())) {
        return;
    }
    if !is_to_group {
        first.job.note_forwarding(signal);
    }
    let lacks_it = |id: Tid| undoes_stop || !is_to_group || id.group() != pager.group();
    // This comes first, because the program may take its copy at any moment.
    let would_merge = merges(signal) && proc::is_pending_for_process(first.id(), signal);
    stops.catch_up_with_first(tracer, first);
    if first.has_ended() {
        tracer.meet_newcomers();
        tracer.signal_those(signal, value, lacks_it);
    } else if first.has_had_copy(signal, sender) && !undoes_stop {
        first.forwarded.delivered(signal, false);
    } else if lacks_it(first.id()) && !would_merge {
        let _ = first.id().signal_process_with(signal, value);
        // The gate remembers only the last signal.
        stops.catch_up_with_first(tracer, first);
    }
}
