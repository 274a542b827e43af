//! The outcomes of recent requests, which make a request that is sent again take effect only once.

use fatewire_wire::command::Outcome;
use fatewire_wire::controller::RequestId;
use fatewire_wire::stored;
use serde::{Deserialize, Deserializer, Serialize};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// Outcomes that are kept: eight seconds of 2,000 tasks starting and ending each second, where a client gives up after
/// three.
const OUTCOMES_MAX: usize = 32_768;

/// An outcome may list thousands of extents or quote a long name, and a snapshot must fit in one frame.
const OUTCOMES_BYTES_MAX: usize = 12 << 20;

/// What an outcome weighs beside its bytes, so that one number ranks accounts under both limits.
const OUTCOME_WEIGHT: usize = OUTCOMES_BYTES_MAX / OUTCOMES_MAX;

/// Nobody still waits for an outcome of this age, so it makes room before any other does.
const EXPIRY_NS: u64 = 60_000_000_000;

/// A request. Senders choose their own ids, so a tenant's ids are kept apart from everyone else's.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Request {
    pub id: RequestId,
    /// The tenant that sent it, or empty for a part or the operator.
    pub sender: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Entry {
    request: Request,
    /// The tenant that it was for, or empty for the rack itself.
    account: String,
    bytes: usize,
    unix_ns: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct TenantShare {
    weight: usize,
    /// The numbers of its entries, oldest first.
    entries: VecDeque<u64>,
}

/// When this is full, the account that holds the most loses its oldest outcome. So a tenant pushes out only its own.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct OutcomeCache {
    outcomes: BTreeMap<Request, Outcome>,
    /// Numbered in order of arrival.
    entries: BTreeMap<u64, Entry>,
    accounts: BTreeMap<String, TenantShare>,
    by_weight: BTreeSet<(usize, String)>,
    bytes: usize,
}

impl OutcomeCache {
    pub fn get(&self, request: &Request) -> Option<&Outcome> {
        self.outcomes.get(request)
    }

    pub fn insert(&mut self, request: Request, account: String, unix_ns: u64, outcome: Outcome) {
        let bytes = fatewire_wire::encode(&outcome).len() + 2 * request.sender.len() + account.len();
        let number = self.entries.last_key_value().map_or(0, |(last, _)| last + 1);
        self.edit_account(&account, |account| {
            account.weight += OUTCOME_WEIGHT + bytes;
            account.entries.push_back(number);
        });
        self.bytes += bytes;
        self.outcomes.insert(request.clone(), outcome);
        self.entries.insert(number, Entry { request, account, bytes, unix_ns });
        while self.entries.len() > OUTCOMES_MAX || self.bytes > OUTCOMES_BYTES_MAX {
            self.evict(unix_ns);
        }
    }

    fn evict(&mut self, unix_ns: u64) {
        let (oldest, entry) = self.entries.first_key_value().expect("a full table has entries");
        let (_, heaviest) = self.by_weight.last().expect("every entry has an account");
        let expired = unix_ns.abs_diff(entry.unix_ns) > EXPIRY_NS;
        let number = if expired { *oldest } else { self.accounts[heaviest].entries[0] };
        let Entry { request, account, bytes, .. } = self.entries.remove(&number).expect("it was just found");
        self.outcomes.remove(&request);
        self.bytes -= bytes;
        self.edit_account(&account, |account| {
            account.weight -= OUTCOME_WEIGHT + bytes;
            account.entries.pop_front();
        });
    }

    fn edit_account(&mut self, name: &str, edit: impl FnOnce(&mut TenantShare)) {
        let (name, mut account) =
            self.accounts.remove_entry(name).unwrap_or_else(|| (name.into(), TenantShare::default()));
        self.by_weight.remove(&(account.weight, name.clone()));
        edit(&mut account);
        if !account.entries.is_empty() {
            self.by_weight.insert((account.weight, name.clone()));
            self.accounts.insert(name, account);
        }
    }

    /// Reads any format. Before format 5 there was one queue for all senders, which becomes the rack's own account.
    pub fn read<'de, D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        type Old = (BTreeMap<RequestId, Outcome>, Vec<(RequestId, usize)>, usize);
        stored::changed_in_5(from, |(mut outcomes, order, _): Old| {
            let mut outcome_cache = Self::default();
            for (id, outcome) in order.into_iter().filter_map(|(id, _)| outcomes.remove_entry(&id)) {
                outcome_cache.insert(Request { id, sender: String::new() }, String::new(), 0, outcome);
            }
            outcome_cache
        })
    }
}
