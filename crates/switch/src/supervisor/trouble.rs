//! The active switch's account of what is wrong, which names the part at fault or says that this is not known.

use super::Base;
use fatewire_wire::PartId;

/// Describes a slow lease and the silent parts, each of which comes with whether the standby hears it.
pub fn describe(base: &Base, is_slow: bool, findings: impl Iterator<Item = (PartId, Option<bool>)>) -> Option<String> {
    let view = base.uplink.view();
    let (_, me) = view.reigning()?;
    let (me, findings): (_, Vec<_>) = (&me.name, findings.collect());
    let names = |wanted| {
        let found = findings.iter().filter(|(_, heard)| *heard == wanted);
        let names: Vec<_> = found.filter_map(|(part, _)| Some(&*view.parts.get(part)?.name)).collect();
        (!names.is_empty()).then(|| names.join(", "))
    };
    let sentences = [
        is_slow.then(|| {
            format!(
                "neither a standby nor a controller majority answers {me} in time, and it is not known whose fault that is"
            )
        }),
        names(Some(true)).map(|parts| format!("{me} is cut off from {parts}, which the standby hears")),
        names(Some(false)).map(|parts| format!("neither switch hears {parts}")),
        names(None).map(|parts| format!("{me} does not hear {parts}, and it is not known which end is at fault")),
    ];
    let sentences: Vec<_> = sentences.into_iter().flatten().collect();
    (!sentences.is_empty()).then(|| sentences.join("; "))
}
