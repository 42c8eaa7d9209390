//! Cuts links between the cluster's loopback addresses, each cut in an nftables table of its own.

use std::process::Command;
use std::sync::atomic::{AtomicU32, Ordering};

use anyhow::{Context, Result, ensure};

static CUTS: AtomicU32 = AtomicU32::new(0);

/// Drops packets for as long as it lives.
pub struct Cut {
    table: String,
}

impl Cut {
    pub fn new(from: &[String], to: &[String]) -> Result<Self> {
        Self::dropping(from, to, "")
    }

    pub fn of_share(from: &[String], to: &[String], percent: u32) -> Result<Self> {
        Self::dropping(from, to, &format!("numgen random mod 100 < {percent}"))
    }

    pub fn of_large_packets(from: &[String], to: &[String], largest_bytes: u32) -> Result<Self> {
        Self::dropping(from, to, &format!("meta length > {largest_bytes}"))
    }

    /// Packets are dropped on arrival, so that their sender learns nothing.
    fn dropping(from: &[String], to: &[String], which: &str) -> Result<Self> {
        let number = CUTS.fetch_add(1, Ordering::Relaxed);
        let table = format!("audit_{}_{number}", std::process::id());
        let (from, to) = (from.join(", "), to.join(", "));
        nft(&format!(
            "add table ip {table}; \
             add chain ip {table} cut {{ type filter hook input priority 0; }}; \
             add rule ip {table} cut ip saddr {{ {from} }} ip daddr {{ {to} }} {which} drop"
        ))?;
        Ok(Self { table })
    }
}

impl Drop for Cut {
    fn drop(&mut self) {
        if let Err(error) = nft(&format!("delete table ip {}", self.table)) {
            eprintln!("audit: {error:#}");
        }
    }
}

fn nft(commands: &str) -> Result<()> {
    let output = Command::new("nft").arg(commands).output().context("install nftables")?;
    ensure!(output.status.success(), "nft {commands}: {}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}
