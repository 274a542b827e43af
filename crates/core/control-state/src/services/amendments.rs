//! Changes what the rack knows of a service from a tenant's file, while its attempt runs on.

use super::Service;
use crate::tasks::one_line;
use crate::{CommandResult, Rack, invalid};
use fatewire_wire::ServiceId;
use fatewire_wire::command::Refusal;
use fatewire_wire::service::{AttemptNews, LAUNCH_BYTES_MAX, Placed, ServiceRow, Terms};
use fatewire_wire::view::Change;
use std::sync::Arc;

impl Rack {
    pub(crate) fn set_terms(&mut self, tenant: &str, id: ServiceId, terms: Terms) -> CommandResult {
        let own = self.state.services.all.get(&id).filter(|it| it.tenant == tenant);
        let mut service = own.ok_or(Refusal::Stale(self.view().version))?.clone();
        let before = service.launch.bytes();
        let Some(declared) = Arc::make_mut(&mut service.launch).declared_mut() else {
            return invalid(format!("no file has declared {}", service.name));
        };
        declared.set_terms(terms);
        let after = service.launch.bytes();
        if after > before.max(LAUNCH_BYTES_MAX) {
            return invalid(format!(
                "a service's arguments, environment and terms hold at most {LAUNCH_BYTES_MAX} bytes"
            ));
        }
        self.check_room_for_launch(tenant, after.saturating_sub(before))?;
        service.launch_bytes = (service.launch_bytes + after).saturating_sub(before);
        self.put_amended(id, service);
        Ok(())
    }

    /// Gives the service `id` the launch of its `heir`, if it has a processor blade and would have the same user there. The
    /// new commands run as the present user, which is thus one that their sender could have had anyway.
    pub(super) fn amend(&mut self, id: ServiceId, heir: &Service) -> Option<Placed> {
        let (row, old) = (self.view().services.get(&id)?, &self.state.services.all[&id]);
        let part = row.processor.part;
        self.user_on(heir, part).filter(|user| *user == row.user)?;
        let Service { name, launch, launch_bytes, origin, last, .. } = heir.clone();
        let resized = old.resized.or(old.program().map(|it| it.cap));
        self.put_amended(id, Service { launch, launch_bytes, origin, resized, last: old.last.or(last), ..old.clone() });
        Some(Placed { service: id, name, processor: self.state.part_name(part).to_owned() })
    }

    fn put_amended(&mut self, id: ServiceId, service: Service) {
        if let Some(row) = self.view().services.get(&id).cloned() {
            self.record(Change::Service(id, Some(ServiceRow { launch: service.launch.clone(), ..row })));
        }
        self.state.services.all.insert(id, service);
        self.state.services.unsettled = true;
    }

    pub(crate) fn report_attempt(&mut self, id: ServiceId, attempt: u32, news: AttemptNews) {
        let Some(mut row) = self.view().services.get(&id).filter(|row| row.attempt == attempt).cloned() else { return };
        let is_undecided = |stays| row.is_leaving && !row.is_cleared && stays == row.stays;
        let predicate = match news {
            AttemptNews::Prepared { may_wait: true, .. } if self.has_recovering_peer(id) => return,
            AttemptNews::Prepared { stays, .. } if is_undecided(stays) => {
                return match self.obstacle_to_leaving(id) {
                    Some(why) => self.report_attempt(id, attempt, AttemptNews::Stays { stays, why }),
                    None => self.record(Change::Service(id, Some(ServiceRow { is_cleared: true, ..row }))),
                };
            }
            AttemptNews::Unready(is_unready) if is_unready != row.is_unready => {
                row.is_unready = is_unready;
                if is_unready { "fails its check of readiness" } else { "passes its check of readiness" }.to_owned()
            }
            AttemptNews::Stays { stays, why } if is_undecided(stays) => {
                (row.is_leaving, row.is_warm, row.stays) = (false, false, stays.wrapping_add(1));
                self.state.services.kept_volumes.remove(&id);
                let service = self.state.services.all.get_mut(&id).expect("a row has its service");
                (service.is_leaving, service.successor, service.next) = (false, None, None);
                format!("runs on, because {}", service.why_stayed.insert(one_line(&why)))
            }
            _ => return,
        };
        self.log_service(&row.tenant, &row.name, &predicate);
        self.record(Change::Service(id, Some(row)));
    }
}
