//! Finds what would keep a well-formed file from being applied, before anything is changed.

use super::file::{Service, TenantFile, problem};
use crate::units::show_size;
use fatewire_control_state::query::ServiceStatus;
use fatewire_control_state::status::{Status, TaskHealth};
use fatewire_files::VOLUME_BYTES_MIN;
use fatewire_service::files::{self, Key, Lack};
use fatewire_spec::{Problem, Spec, check_name};
use fatewire_sys::account;
use fatewire_wire::service::LAUNCH_BYTES_MAX;
use fatewire_wire::view::PartKind;
use std::collections::BTreeSet;
use std::path::Path;
use toml::Spanned;

/// What the tenant sees of its rack.
pub struct Present {
    pub spec: Spec,
    pub status: Status,
    pub services: Vec<ServiceStatus>,
    pub local_quota: Option<u64>,
    pub user: Option<String>,
}

impl Present {
    pub fn problems(&self, file: &TenantFile, home: &Path) -> Vec<Problem> {
        let mut found = Vec::new();
        for (name, volume) in &file.volume {
            found.extend(bad_name("volume", name).into_iter().chain(self.unknown_class(&volume.fate)));
            let Some(old) = self.status.volumes.iter().find(|it| it.name == *name.get_ref()) else { continue };
            if old.bytes > volume.size.next_multiple_of(4096) {
                found.push(problem(
                    name,
                    "a volume cannot shrink",
                    format!("give it {} or more", show_size(old.bytes)),
                ));
            }
            if let Some(class) = volume.fate.as_ref().filter(|class| *class.get_ref() != old.class) {
                found.push(problem(class, "a volume keeps its class", format!("write {:?}", old.class)));
            }
        }
        let mut mounted = BTreeSet::new();
        for (name, service) in file.services() {
            found.extend(bad_name("service", name).into_iter().chain(self.unknown_class(&service.fate)));
            found.extend(service.group.iter().filter_map(|group| bad_name("group", group)));
            found.extend(unfit(name, service, home).or_else(|| self.too_large(name, service)));
            found.extend(self.refused_user(name, service));
            let is_other = |it: &Spanned<String>| it != name && file.services().iter().any(|(other, _)| *other == it);
            let strangers = service.apart.iter().filter(|it| !is_other(it));
            found.extend(
                strangers.map(|it| problem(it, "this is no other service of this file", "name one, or delete it")),
            );
            let is_taken =
                self.status.tasks.iter().any(|it| it.name == *name.get_ref() && it.state == TaskHealth::Running);
            if is_taken && !self.services.iter().any(|it| it.name == *name.get_ref()) {
                found.push(problem(name, "a task that no file started has this name", "stop it, or rename this one"));
            }
            for volume in service.volumes.keys() {
                let present = self.status.volumes.iter().find(|it| it.name == *volume.get_ref());
                let size = file.volume.get(volume).map(|it| it.size).or(present.map(|it| it.bytes));
                if size.is_none() {
                    found.push(problem(
                        volume,
                        "there is no such volume",
                        format!("add [volume.{}]", volume.get_ref()),
                    ));
                } else if !mounted.insert(volume) {
                    found.push(problem(volume, "another service mounts this volume", "give each its own"));
                } else if size < Some(VOLUME_BYTES_MIN) {
                    let fix = format!("give it {} or more", show_size(VOLUME_BYTES_MIN));
                    found.push(problem(volume, "this volume is too small for a file system", fix));
                }
            }
        }
        found.sort_by_key(|it| it.span.start);
        found
    }

    /// Finds a new cap that would not fit even if nothing else ran.
    fn too_large(&self, name: &Spanned<String>, service: &Service) -> Option<Problem> {
        let cap = service
            .cap()
            .ok()
            .filter(|cap| !self.services.iter().any(|it| it.name == *name.get_ref() && it.cap == *cap))?;
        let blades = self.status.parts.iter().filter(|it| it.kind == PartKind::Processor);
        // A blade that reports no capacity has no limit.
        let largest = blades.map(|it| if it.capacity_bytes == 0 { u64::MAX } else { it.capacity_bytes }).max();
        let limits = [(largest, "the capacity of every processor blade"), (self.local_quota, "the tenant's quota")];
        let (limit, what) =
            limits.into_iter().find_map(|(limit, what)| Some((limit.filter(|it| cap.floor_bytes() > *it)?, what)))?;
        Some(problem(name, format!("its cap is above {what}"), format!("set `local` to {} or less", show_size(limit))))
    }

    /// Finds a `user` that the service's processor blade would refuse, which it does only once the old service has stopped.
    fn refused_user(&self, name: &Spanned<String>, service: &Service) -> Option<Problem> {
        let tenants = self.user.as_ref().and_then(|it| account::look_up(it).ok()?).map(|it| it.uid);
        let uid = tenants.filter(|it| *it != 0).unwrap_or(rustix::process::geteuid().as_raw());
        let why = account::in_place_of(uid, service.user.as_deref()).err()?;
        Some(problem(name, why.to_string(), "change or delete its `user`"))
    }

    fn unknown_class(&self, class: &Option<Spanned<String>>) -> Option<Problem> {
        let class = class.as_ref().filter(|class| !self.spec.classes.contains_key(class.get_ref()))?;
        let known = Vec::from_iter(self.spec.classes.keys().map(String::as_str)).join(", ");
        Some(problem(class, "the rack has no such class", format!("use one of: {known}")))
    }
}

pub fn bad_name(noun: &str, name: &Spanned<String>) -> Option<Problem> {
    check_name(noun, name.get_ref()).err().map(|why| problem(name, why, "rename it"))
}

/// Finds what would keep a service from starting. Every host needs its files at the same paths, so this one stands for all.
fn unfit(name: &Spanned<String>, service: &Service, home: &Path) -> Option<Problem> {
    if service.command.get_ref().is_empty() {
        return Some(problem(&service.command, "the command is empty", "name a program, and then its arguments"));
    }
    if service.ready_every.is_some() && service.ready.as_ref().is_none_or(|it| it.get_ref().is_empty()) {
        return Some(problem(name, "`ready_every` has no check to repeat", "add a `ready` command"));
    }
    let launch = match service.launch(home, 0, Vec::new(), "") {
        Ok(launch) if launch.bytes() <= LAUNCH_BYTES_MAX - 1024 => launch,
        Ok(_) => {
            return Some(problem(name, "the command and environment are over 63 KiB", "move some of that into a file"));
        }
        Err(error) => return Some(problem(name, error.to_string(), "change this service")),
    };
    let lack = files::lack(&launch)?;
    let command = match lack {
        Lack::Folder(..) => return Some(problem(name, lack.to_string(), "make it, or name another")),
        Lack::Program(Key::Command, _) => &service.command,
        Lack::Program(Key::Ready, _) => service.ready.as_ref()?,
        Lack::Program(Key::BeforeStop, _) => service.before_stop.as_ref()?,
    };
    Some(problem(command, lack.to_string(), "install it, or give its path"))
}
