//! Encrypts what earlier releases stored of their services in plain text.

use crate::Rack;
use fatewire_wire::ServiceId;
use fatewire_wire::service::{Secrets, ServiceRow};
use fatewire_wire::view::Change;
use std::sync::Arc;

impl Rack {
    /// The services that have secrets in plain text, each with its tenant.
    pub fn unsealed_services(&self) -> Vec<(ServiceId, String, Secrets)> {
        let unsealed = self.state.services.all.iter().filter(|(_, it)| it.launch.sealed.is_empty());
        let all = unsealed.map(|(id, it)| (*id, it.tenant.clone(), (*it.launch).clone().take_secrets()));
        all.filter(|(.., secrets)| *secrets != Secrets::default()).collect()
    }

    pub(crate) fn seal_service(&mut self, id: ServiceId, sealed: Vec<u8>) {
        let Some(service) = self.state.services.all.get_mut(&id).filter(|it| it.launch.sealed.is_empty()) else {
            return;
        };
        let launch = Arc::make_mut(&mut service.launch);
        launch.take_secrets();
        launch.sealed = sealed;
        let launch = service.launch.clone();
        if let Some(row) = self.view().services.get(&id).cloned() {
            self.record(Change::Service(id, Some(ServiceRow { launch, ..row })));
        }
    }
}
