//! Runs the [revival](crate::revival) of the links that a driver has dialled to other hosts.

use super::{Driver, LINGER};
use crate::error::LinkError;
use crate::link::Phase;
use crate::now;
use crate::revival::{Finding, NUDGE, Patience, Probes, Vigil};
use crate::stream::Stream;
use fatewire_sys::tcp;
use fatewire_wire::{Lane, LinkId, Time};
use std::collections::VecDeque;
use std::mem;
use std::time::Duration;

const LOOK_INTERVAL: Duration = Duration::from_millis(25);

#[derive(Default)]
pub struct Revival {
    /// The links that are in use, and when to look at them next.
    listed: Vec<LinkId>,
    look_at: Time,
    probes: Probes,
    /// Whether epoll has reported a probe in this turn.
    pub has_news: bool,
    patience: Patience,
    /// Replaced control links, each with the time at which to reset it. The peer would take an earlier end, before the next
    /// link is there, for a sign of this part's death.
    replaced: VecDeque<(Time, Stream)>,
}

impl Revival {
    pub fn list(&mut self, link: LinkId) {
        if self.listed.is_empty() {
            self.look_at = now() + LOOK_INTERVAL;
        }
        self.listed.push(link);
    }

    #[inline]
    pub fn deadline(&self) -> Option<Time> {
        let look =
            (!self.listed.is_empty()).then(|| self.look_at.min(self.probes.next_launch().unwrap_or(Time::NEVER)));
        look.into_iter().chain(self.replaced.front().map(|(at, _)| *at)).min()
    }
}

impl<Mail> Driver<Mail> {
    #[inline]
    pub(super) fn revive(&mut self) {
        if mem::take(&mut self.revival.has_news) {
            self.replace_overtaken(now());
        }
        if let Some(time) =
            self.revival.deadline().map(|due| (due, now())).filter(|(due, now)| due <= now).map(|it| it.1)
        {
            while self.revival.replaced.pop_front_if(|(at, _)| *at <= time).is_some() {}
            if self.revival.look_at <= time {
                self.look(time);
            }
            self.revival.probes.launch(time, &self.poller);
        }
    }

    fn look(&mut self, time: Time) {
        let Revival { listed, look_at, probes, .. } = &mut self.revival;
        *look_at = time + LOOK_INTERVAL;
        listed.retain(|id| {
            let Some(link) = self.links.get(*id) else { return false };
            let (Some(vigil), Phase::Open | Phase::Dialling(_)) = (&mut link.vigil, &link.phase) else { return false };
            match vigil.look(time, probes.unanswered(vigil.address), || tcp::flow(link.stream.socket())) {
                Finding::Rests => return false,
                Finding::Stuck(round_trip) => probes.want(time, vigil.address, round_trip),
                Finding::NeedsNudge if matches!(link.phase, Phase::Open) => {
                    link.stream.queue(NUDGE, &[]);
                    self.dirty.push(*id);
                }
                Finding::NeedsNudge | Finding::Busy => {}
            }
            true
        });
        probes.forget_unwanted(&self.poller);
    }

    fn replace_overtaken(&mut self, time: Time) {
        for (address, pass) in self.revival.probes.collect(time, &self.poller) {
            for id in self.revival.listed.clone() {
                let Some(link) = self.links.peek(id) else { continue };
                let Some(vigil) = link.vigil.as_ref().filter(|vigil| vigil.address == address) else { continue };
                if !vigil.is_overtaken(time, pass, &mut self.revival.patience, || tcp::flow(link.stream.socket())) {
                    continue;
                }
                match link.phase {
                    Phase::Dialling(_) => self.dial_again(time, id).unwrap_or_else(|error| self.fail(id, error)),
                    Phase::Open => self.give_up(time, id),
                    Phase::WriteFailed | Phase::Lingering => {}
                }
            }
        }
    }

    /// Begins a dial afresh. Its owner does not notice, since nothing of its own has been sent.
    fn dial_again(&mut self, time: Time, id: LinkId) -> Result<(), LinkError> {
        let Some(&Vigil { address, lane, .. }) = self.links.peek(id).and_then(|link| link.vigil.as_deref()) else {
            return Ok(());
        };
        let mut stream = self.connect(address, lane)?;
        stream.register(&self.poller, id.0)?;
        let link = self.links.get(id).expect("it has just been found");
        if let Phase::Dialling(dial) = &link.phase {
            stream.output.push(dial.handshake.hello(), &[]);
        }
        let old = mem::replace(&mut link.stream, stream);
        old.deregister(&self.poller);
        old.reset_when_dropped();
        link.vigil = Some(Box::new(Vigil::new(time, address, lane)));
        self.dirty.push(id);
        Ok(())
    }

    /// Ends a link, and leaves it to its owner to dial again.
    fn give_up(&mut self, time: Time, id: LinkId) {
        let Some(link) = self.remove(id) else { return };
        link.stream.reset_when_dropped();
        if link.vigil.is_some_and(|vigil| vigil.lane == Lane::Control) {
            self.revival.replaced.push_back((time + LINGER, link.stream));
        }
        self.report(id, LinkError::Stuck);
    }
}
