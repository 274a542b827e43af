//! Applies the operator's settings for the emulated latency and bandwidth. They are stored in the rows, so both
//! switches get them and they survive a restart.

use crate::{CommandResult, Rack, invalid};
use fatewire_wire::fabric::{BANDWIDTH_MIN, Fabric, FabricChange, LATENCY_MAX};
use fatewire_wire::view::{Change, PartKind};
use std::time::Duration;

impl Rack {
    pub(crate) fn change_fabric(&mut self, change: FabricChange) -> CommandResult {
        let FabricChange::Set { part, latency_ns, bandwidth_bytes_per_s } = change else {
            self.put_fabric(Fabric::default());
            return Ok(());
        };
        if latency_ns.is_some_and(|nanos| Duration::from_nanos(nanos) > LATENCY_MAX) {
            return invalid(format!("the latency is at most {LATENCY_MAX:?}; `fatewire inject` plays longer delays"));
        }
        if bandwidth_bytes_per_s.is_some_and(|rate| (1..BANDWIDTH_MIN).contains(&rate)) {
            return invalid(format!("the bandwidth is at least {}MB/s", BANDWIDTH_MIN / 1_000_000));
        }
        let mut fabric = self.view().fabric.clone();
        let setting = match part {
            None => &mut fabric.all,
            Some(name) => {
                // The setting of a blade that has been removed can still be changed.
                if !fabric.parts.contains_key(&name) {
                    self.check_has_link(&name)?;
                }
                fabric.parts.entry(name).or_default()
            }
        };
        if let Some(nanos) = latency_ns {
            setting.latency_ns = nanos;
        }
        if let Some(rate) = bandwidth_bytes_per_s {
            setting.bandwidth_bytes_per_s = (rate > 0).then_some(rate);
        }
        fabric.parts.retain(|_, setting| setting.is_set());
        self.put_fabric(fabric);
        Ok(())
    }

    fn check_has_link(&self, name: &str) -> CommandResult {
        match self.view().parts.values().find(|row| row.name == name).map(|row| row.kind) {
            Some(PartKind::Processor | PartKind::Memory | PartKind::Storage) => Ok(()),
            Some(PartKind::Switch) => invalid(format!("{name} is a switch; leave out --part to slow all of its links")),
            Some(PartKind::Controller) => {
                invalid(format!("{name} carries no pages; `fatewire inject` can delay a controller replica"))
            }
            None => invalid(format!("{name} is not in this rack: it has yet to join, or was removed")),
        }
    }

    fn put_fabric(&mut self, fabric: Fabric) {
        if fabric != self.view().fabric {
            self.log_change(format!("the emulated fabric now has {fabric}"));
            self.record(Change::Fabric(fabric));
        }
    }
}
