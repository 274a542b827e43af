//! Keeps services off each other's hosts, as their files ask.

use super::Service;
use crate::Rack;
use fatewire_wire::PartId;

impl Service {
    fn apart(&self) -> &[String] {
        self.launch.declared().map(|it| &it.apart[..]).unwrap_or_default()
    }

    /// Whether either of the two names the other.
    pub(super) fn avoids(&self, other: &Self) -> bool {
        (self.apart().contains(&other.name) || other.apart().contains(&self.name))
            && self.tenant == other.tenant
            && self.name != other.name
    }
}

impl Rack {
    /// A service that this one avoids, and that is placed on the host of `part`.
    pub(super) fn rival_on(&self, service: &Service, part: PartId) -> Option<&Service> {
        // An attempt outlasts the removal of its processor blade until the services are settled.
        let host = |part| self.state.parts.get(&part).map(|it| &it.host);
        let placed = self.view().services.iter().take_while(|_| service.launch.declared().is_some());
        let mut rivals = placed.filter_map(|(id, row)| Some((self.state.services.all.get(id)?, row.processor.part)));
        rivals.find(|(other, its)| service.avoids(other) && host(*its) == host(part)).map(|(other, _)| other)
    }

    /// Whether a service may be waiting for another to leave its host.
    pub(super) fn has_waiting_rival(&self) -> bool {
        self.has_waiting_service() && self.state.services.all.values().any(|it| !it.apart().is_empty())
    }
}
