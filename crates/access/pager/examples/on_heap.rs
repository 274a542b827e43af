//! Pages a program to this process's own heap, which shows the pager's cost apart from the rack's.
//!
//! Usage: `on_heap LOCAL_MIB DELAY_MICROSECONDS COMMAND...`

use std::error::Error;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use fatewire_pager::{OwnPrivilege, ProcessTree};
use fatewire_paging::remote::heap::Heap;

fn main() -> Result<ExitCode, Box<dyn Error>> {
    let mut arguments = std::env::args_os().skip(1);
    let mut number = || arguments.next().and_then(|text| text.to_str()?.parse::<u64>().ok()).ok_or("expected a number");
    let (local_mib, delay) = (number()?, Duration::from_micros(number()?));
    let (command, heap) = (arguments.collect::<Vec<_>>(), Arc::new(Heap::new(delay)));
    let mut tenant = ProcessTree::start(
        fatewire_pager::Beginning::Command(&command),
        local_mib << 20,
        &Default::default(),
        heap,
        Box::new(OwnPrivilege::new()?),
        None,
    )?;
    loop {
        if let Some(failure) = tenant.failure() {
            return Err(failure.to_string().into());
        }
        tenant.thaw();
        if let Some(exit) = tenant.turn(None, Duration::MAX) {
            return Ok(exit.status().into());
        }
    }
}
