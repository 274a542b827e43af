//! Starts a service. `fatewire run --detach` uses this, and so does a mount whose class restarts it.

use crate::options::first_to_accept;
use crate::task::unusable_answer;
use crate::{Error, Options};
use fatewire_config::Config;
use fatewire_wire::PROTOCOL_VERSION;

use fatewire_wire::local::{Answer, Call};
use fatewire_wire::service::{Launch, NewService, Placed};

/// Asks the controller to place a service on any host of the rack that `options` names.
///
/// The request goes through a processor blade of this host, which learns from the kernel who is asking.
pub fn detach(config: &Config, options: &Options, launch: Launch) -> Result<Placed, Error> {
    let (tenant, credentials) = config.tenant(options.tenant.as_deref())?;
    let Options { name, class, on, .. } = options.clone();
    let rack = on.as_ref().map(|name| config.part(name)).transpose()?.map(|part| part.rack);
    let near = Options { rack: options.rack.or(rack), ..Options::default() }.processors(config)?;
    let (credential, service) =
        (credentials.token().into_bytes(), Box::new(NewService { name, tenant, class, on, launch }));
    match first_to_accept(config, &near, &Call::Detach { version: PROTOCOL_VERSION, credential, service })? {
        (_, Answer::Placed(placed)) => Ok(placed),
        (session, _) => Err(unusable_answer(&session)),
    }
}
