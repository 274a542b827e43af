//! The options that give a task its own limits and its account.

use crate::units::show_size;
use anyhow::ensure;
use fatewire_wire::cap::Cap;
use fatewire_wire::limits::CPU_WEIGHTS;
use fatewire_wire::service::Program;

/// No host has a longer name for a user.
const USER_BYTES_MAX: usize = 255;

#[derive(Clone, Debug, clap::Args)]
#[command(about = None, long_about = None)]
pub struct LimitArgs {
    /// The most memory that it may have, local and remote together. The task is ended if it takes more
    #[arg(long, value_name = "SIZE", value_parser = super::cap::program_size)]
    pub memory_max: Option<u64>,
    /// Its share of busy cores, from 1 to 10000. A task without one has 100 for each of its busy threads
    #[arg(long, value_name = "N", value_parser = |text: &str| weight(text.parse().unwrap_or(0)))]
    pub cpu_weight: Option<u16>,
    /// Run the program as this user. It must be the user that the task would run as anyway, unless that is root
    #[arg(long, value_name = "NAME", value_parser = user)]
    pub user: Option<String>,
}

impl LimitArgs {
    /// A program that has these and `cap`, and nothing else yet.
    pub fn program(self, cap: Cap) -> anyhow::Result<Program> {
        let Self { memory_max, cpu_weight, user } = self;
        if let Some(most) = memory_max {
            let (floor, limit) = (show_size(cap.floor_bytes()), show_size(most));
            ensure!(cap.floor_bytes() <= most, "its {floor} of local memory cannot be more than its {limit} in all");
        }
        Ok(Program { cap, memory_max, cpu_weight, user, ..Program::default() })
    }
}

pub fn weight(number: i64) -> Result<u16, String> {
    let weight = number.try_into().ok().filter(|it| CPU_WEIGHTS.contains(it));
    weight.ok_or_else(|| format!("write a number from {} to {}", CPU_WEIGHTS.start(), CPU_WEIGHTS.end()))
}

pub fn user(name: &str) -> Result<String, String> {
    let is_name = (1..=USER_BYTES_MAX).contains(&name.len()) && !name.contains(|it: char| it.is_control() || it == ':');
    is_name.then(|| name.into()).ok_or_else(|| "write a user's name, without a group".into())
}
