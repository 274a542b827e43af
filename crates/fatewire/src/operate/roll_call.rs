//! `fatewire controller proceed`, by which the operator ends a roll call or lifts a seal.

use super::Session;
use crate::cli::Global;
use fatewire_wire::command::Command;

const AFTER_LOSS: &str = "\
give the lost commands again, such as quotas, drains and `stop`; issue new credentials to every tenant, and repeat `fatewire
tenant user`; then settle what `fatewire status` does not show as healthy, and see `fatewire volume prune`";

pub fn proceed(global: &Global, accepts_loss: bool) -> anyhow::Result<()> {
    let mut session = Session::open_as_operator(global)?;
    let (mut resumed, mut unsealed) = (Vec::new(), Vec::new());
    for rack in session.racks.clone() {
        if let Some(status) = session.current(rack, false)?.racks.into_iter().find(|it| it.held.is_some()) {
            session.commit(rack, Command::Proceed { accepts_loss: accepts_loss.then(rand::random) })?;
            resumed.push(rack);
            unsealed.extend(status.sealed.then_some(rack));
        }
    }
    if accepts_loss {
        super::revocation::spread_revocation_of_all(global)?;
    }
    global.print(&serde_json::json!({ "resumed": resumed, "unsealed": unsealed }), || {
        let mut lines: Vec<_> = resumed.iter().map(|rack| format!("rack {rack} goes on")).collect();
        lines.extend((!unsealed.is_empty()).then(|| AFTER_LOSS.to_owned()));
        if lines.is_empty() { "no rack is sealed or waits for a part".to_owned() } else { lines.join("\n") }
    })
}
