//! `store`. Every start is a recovery, so any signal is a fine way to stop it.

use std::rc::Rc;

use anyhow::{Result, bail};
use glockworks_runtime::block_on;
use glockworks_store::{Store, StoreError, StoreSettings};

use crate::config::{Config, ConfigArgument};
use crate::wiring::Wiring;
use crate::{metrics, revoke};

const REVOKED_FILE: &str = "revoked";

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    config: ConfigArgument,
    // This lets a store start before `format` has made its disk. No gain was measured. It is off so
    // that a store whose disk is missing says so, and does not serve a blank one. Turn it on only
    // for a new cluster's first start. No journal entry covers the flag, but
    // journal/auditing-separate-machines.md records the refusal. See P141 in
    // tests/promise-check/promises.md.
    /// Make a blank disk if the store's folder holds none
    #[arg(long)]
    create: bool,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    let config = arguments.config.load()?;
    super::check_free(config.store()?.address)?;
    super::become_daemon("the store");
    let settings = settings(&config)?;
    let revoked = settings.transport.tls.as_ref().map(|tls| tls.revoked.clone());
    let list = config.store_folder()?.join(REVOKED_FILE);
    if let Some(revoked) = &revoked {
        revoked.add(revoke::list::load(&list)?);
    }
    let store = start(StoreSettings {
        create_bytes: arguments.create.then_some(config.store()?.size.0),
        lose_unflushed_writes: config.store()?.lose_unflushed,
        trace: config.trace_file("store")?,
        ..settings
    })?;
    store.watch_for_snapshots(config.folder.join(&config.snapshots.folder));
    if let Some(revoked) = revoked {
        let own = config.clone();
        let follow = async move || {
            revoke::list::follow(Wiring::new(&own, None)?.revoked_in_etcd()?, revoked, Some(list))
                .await;
            anyhow::Ok(())
        };
        let complain = |error| tracing::error!(%error, "cannot learn of revoked certificates");
        std::thread::spawn(move || block_on(follow()).map_err(complain));
    }
    let own = config.clone();
    std::thread::spawn(move || block_on(crate::upgrade::complain_of_earlier_volume(own)));
    if !config.metrics.enabled {
        store.run();
    }
    let (store, folder) = (Rc::new(store), config.store_folder()?);
    block_on(async {
        let store = Rc::clone(&store);
        let at = (store.address().ip(), config.metrics.store_port);
        let fill = async move |page: &mut _| metrics::store(page, &store, &folder);
        metrics::serve(at.into(), "store", "store", fill);
        std::future::pending().await
    })
}

pub fn settings(config: &Config) -> Result<StoreSettings> {
    Ok(StoreSettings {
        directory: config.store_folder()?,
        address: config.store()?.address,
        transport: Wiring::new(config, None)?.transport,
        create_bytes: None,
        lose_unflushed_writes: false,
        trace: None,
    })
}

pub fn start(settings: StoreSettings) -> Result<Store> {
    crate::system::keep_new_files_private();
    match Store::start(settings) {
        Err(StoreError::NoDisk(folder)) => bail!(
            "{} holds no disk; restore it, or make a blank one with `glockworks format` or `store --create`",
            folder.display()
        ),
        started => Ok(started?),
    }
}
