//! Runs a host's QUIC gateway: `gateway ADDRESS AUTHORITY [bbr]`. The first to start makes the file `AUTHORITY`.

use fatewire_net::Authority;

use std::path::Path;

fn main() -> Result<(), Box<dyn std::error::Error + Send + Sync>> {
    let words: Vec<_> = std::env::args().collect();
    let path = Path::new(&words[2]);
    if !path.exists() {
        Authority::generate().save(path)?;
    }
    fatewire_sys::scheduling::run_urgently();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(fatewire_net::gateway::run(words[1].parse()?, &Authority::load(path)?, words.len() > 3))
}
