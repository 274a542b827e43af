//! Starts a service. `fatewire run --detach` uses this, and so does a mount whose class restarts it.

use crate::options::first_to_accept;
use crate::session::Session;
use crate::task::unusable_answer;
use crate::{Error, Options};
use fatewire_config::Config;
use fatewire_wire::command::Refusal;
use fatewire_wire::local::{Answer, Call};
use fatewire_wire::service::{Launch, NewService, Placed, Turn};
use fatewire_wire::{PROTOCOL_VERSION, Time};
use std::time::{Duration, Instant};

/// Asks the controller to place a service on any host of the rack that `options` names.
///
/// The request goes through a processor blade of this host, which learns from the kernel who is asking.
pub fn detach(config: &Config, options: &Options, launch: Launch, replaces: Option<Turn>) -> Result<Placed, Error> {
    let (tenant, credentials) = config.tenant(options.tenant.as_deref())?;
    let Options { name, class, on, .. } = options.clone();
    let rack = on.as_ref().map(|name| config.part(name)).transpose()?.map(|part| part.rack);
    let near = Options { rack: options.rack.or(rack), ..Options::default() }.processors(config)?;
    let (credential, service) = (
        credentials.token().into_bytes(),
        Box::new(NewService { name, tenant, class, on, launch, replaces, claim: None }),
    );
    let call = |expiry| Call::Detach {
        version: PROTOCOL_VERSION,
        credential: credential.clone(),
        service: service.clone(),
        expiry,
    };
    first_to_accept(config, &near, |session| place(session, config.timing.command_deadline(), call))?.1
}

/// Asks one processor blade. An outer error means that no service was added, so another blade may be asked. An inner
/// error is final, because asking again could run the program twice.
fn place(session: &Session, deadline: Duration, call: impl Fn(Time) -> Call) -> Result<Result<Placed, Error>, Error> {
    let began = Instant::now();
    // A call that has expired already is harmless. It shows that the blade answers, and reads its clock.
    let Answer::Expired(clock) = session.call(call(Time(0)))? else { return Err(unusable_answer(session)) };
    match session.call(call(clock + deadline)) {
        Ok(Answer::Placed(placed)) => Ok(Ok(placed)),
        Ok(Answer::Expired(_)) => Err(Refusal::Busy(format!("{} is too slow; try again", session.processor)).into()),
        Ok(_) => Ok(Err(unusable_answer(session))),
        Err(Error::Unreachable(why)) => Ok(Err(Error::Unreachable(format!("the task may have started, but {why}")))),
        // A refusal at the deadline may come from a sending before the one that the controller took.
        Err(error) if began.elapsed() >= deadline => Ok(Err(error)),
        Err(error) => Err(error),
    }
}
