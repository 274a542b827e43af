//! A status in two steps: every replica says how it stands, and then the best placed one speaks for each rack.
//!
//! The second step goes only to a replica that has just answered, so a silent one is waited for once, and briefly.

use super::{Client, Heard, Reading, why_not};
use crate::calls::{Call, Report};
use crate::roster::{self, Reports};
use fatewire_net::now;
use fatewire_rack::query::Answer;
use fatewire_rack::status::Status;
use fatewire_wire::RackId;
use fatewire_wire::command::Refusal;
use std::cmp::Reverse;
use std::time::Duration;

/// How much later than the first replica another may answer, as a share of the time for the whole status.
const LATECOMER_SHARE: u32 = 3;
/// However much time there is, a replica that is this much later than another counts as silent.
const LATECOMER_MAX: Duration = Duration::from_millis(700);

impl Client {
    /// These racks' status, with their switches' health and each controller replica's own word on itself.
    ///
    /// A rack that no replica can speak for is listed empty and stale. It is an error only if no replica answers.
    pub fn status(&mut self, racks: &[RackId], tasks: bool) -> Result<Status, Refusal> {
        self.status_within(racks, tasks, self.config.timing.command_deadline())
    }

    /// The same, but it waits no longer than `within` in all for replicas and switches that are silent.
    pub fn status_within(&mut self, racks: &[RackId], tasks: bool, within: Duration) -> Result<Status, Refusal> {
        let (start, latecomer) =
            (now(), (within / LATECOMER_SHARE).min(LATECOMER_MAX + self.config.timing.slack() * 2));
        let patience = |heard: &Heard<Report>| if heard.iter().any(Result::is_ok) { latecomer } else { within };
        let heard = self.gather_from(None, &Call::Report, false, patience);
        if heard.iter().all(Result::is_err) {
            return Err(Refusal::NoMajority(why_not(&heard)));
        }
        let within = within - now().since(start).min(latecomer);
        let said = if let [rack] = racks {
            vec![self.read_status(&heard, *rack, tasks, within)]
        } else {
            let (config, credentials, heard) = (&self.config, &self.credentials, &heard);
            let read = |rack| match Self::new(config, credentials) {
                Ok(mut client) => client.read_status(heard, rack, tasks, within),
                Err(error) => (None, Some(format!("cannot ask the controller: {error}"))),
            };
            std::thread::scope(|scope| {
                let threads: Vec<_> = racks.iter().map(|rack| scope.spawn(move || read(*rack))).collect();
                threads.into_iter().map(|thread| thread.join().expect("a panic ends the process")).collect()
            })
        };
        let reports: Reports = self.replicas.iter().map(|(endpoint, _)| endpoint.name.clone()).zip(heard).collect();
        let mut all = Status::default();
        for (rack, (status, stale)) in racks.iter().zip(said) {
            all.append(roster::complete(&self.config, &reports, *rack, status, stale));
        }
        Ok(all)
    }

    /// One rack's status if any replica can give it, and why it may be out of date.
    fn read_status(
        &mut self,
        reports: &Heard<Report>,
        rack: RackId,
        tasks: bool,
        within: Duration,
    ) -> (Option<Status>, Option<String>) {
        let standing = |index: &usize| {
            let mine = reports[*index].as_ref().ok()?.racks.iter().find(|it| it.rack == rack)?;
            Some((mine.trouble.is_none(), mine.term, mine.leads, mine.applied))
        };
        let mut answering: Vec<_> = (0..reports.len()).filter(|index| reports[*index].is_ok()).collect();
        answering.sort_by_key(|index| Reverse(standing(index)));
        // A full rack's status takes a while to build and to send, which is no silence.
        let (call, patience) = (Call::Status { rack, tasks, within }, within + self.config.timing.command_deadline());
        let mut refusals = Heard::<()>::new();
        for index in answering {
            match self.gather_from(Some(index), &call, false, |_| patience).swap_remove(index) {
                Ok(Reading { answer: Answer::Status(status), stale }) => return (Some(status), stale),
                other => refusals.push(other.map(drop)),
            }
        }
        (None, Some(Refusal::NoMajority(why_not(&refusals)).to_string()))
    }
}
