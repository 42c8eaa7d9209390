//! `fence`, `drain` and `raise-level`: telling the masters to act, and waiting until the view shows that they have.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::future::join_all;
use glockworks_cluster::{Duty, Incarnation, Order, StoreError, View, give_order, read_view};
use glockworks_net::{Build, LEVEL_OF_0_7};
use glockworks_runtime::{block_on, now, sleep, timeout};

use crate::config::ConfigArgument;
use crate::wiring::Wiring;
use crate::wording::some_of;

const ANSWER_PATIENCE: Duration = Duration::from_secs(2);
const OUTCOME_PATIENCE: Duration = Duration::from_secs(30);
const VIEW_ATTEMPTS: u32 = 4;
const POLL: Duration = Duration::from_millis(50);

#[derive(clap::Args)]
pub struct FenceArguments {
    #[command(flatten)]
    config: ConfigArgument,
    /// Its name, as `status` shows it, or the number of its incarnation
    #[arg(required_unless_present = "earlier_nodes_are_off")]
    node: Option<String>,
    // These two end a wait for proof. They are off because only a person can know. Give one when
    // `status` asks for it. See journal/no-lock-moves-without-proof.md.
    /// Give your word that this failed node's machine has been off, or that no program uses its mount
    #[arg(long)]
    is_off: bool,
    /// The same for every node that was mounted when etcd lost its data, and has not joined again
    #[arg(long, conflicts_with_all = ["node", "is_off"])]
    earlier_nodes_are_off: bool,
}

#[derive(clap::Args)]
pub struct DrainArguments {
    #[command(flatten)]
    config: ConfigArgument,
    /// Its name, as `status` shows it
    master: String,
    // This brings a drained master back without restarting it. The gain was not measured. It is off
    // because it reverses the command. Turn it on once the reason for the drain has passed. No
    // journal entry covers it; docs/runbook.md does.
    /// Let it take its share again, as restarting it also does
    #[arg(long)]
    undo: bool,
}

pub fn fence(arguments: &FenceArguments) -> Result<()> {
    let wiring = Wiring::new(&arguments.config.load()?, None)?;
    let Some(node) = arguments.node.as_ref().filter(|_| !arguments.is_off) else {
        return block_on(take_as_off(&wiring, arguments.node.as_deref()));
    };
    block_on(async {
        let (began, view) = (now(), current_view(&wiring).await?);
        let victim = find_member(&view, node)?;
        tell_all(&wiring, &view, Order::Fence(victim)).await?;
        // Its earlier mounts may have died, and still have their locks.
        let is_gone = |later: &View| named(&view, node).all(|id| !later.members.contains_key(&id));
        await_view(&wiring, is_gone).await.with_context(|| {
            format!(
                "the locks of {node} are not free yet, but the order stands; `glockworks status` \
                 shows why"
            )
        })?;
        println!(
            "Fenced {node} in {:.1} s, and its locks are free. If it is running, it joins again.",
            began.elapsed().as_secs_f64()
        );
        Ok(())
    })
}

/// With no `node`, this is about the members of earlier eras.
async fn take_as_off(wiring: &Wiring, node: Option<&str>) -> Result<()> {
    let view = current_view(wiring).await?;

    let is_meant = |duty: &Duty| match (duty, node) {
        (Duty::Fence(id), Some(node)) => named(&view, node).any(|it| it == *id),
        (Duty::Fence(_), None) | (Duty::Sweep, Some(_)) => false,
        (Duty::Sweep, None) => true,
    };
    let duties: Vec<_> = view.duties().filter(is_meant).collect();
    let whom = node.unwrap_or("the earlier nodes");
    let is_absent = |view: &View| view.level >= LEVEL_OF_0_7 && view.absentees().contains(whom);
    ensure!(
        !duties.is_empty() || is_absent(&view),
        "nothing waits for {whom}; see `glockworks status`"
    );
    for &duty in &duties {
        tell_all(wiring, &view, Order::TakeAsOff(duty)).await?;
    }
    await_view(wiring, |view| !view.duties().any(|it| duties.contains(&it))).await.context(
        "the masters have your word, but the locks still wait; `glockworks status` shows why",
    )?;
    if is_absent(&current_view(wiring).await?) {
        // A master that has yet to see its removal takes no note, but one of them has written that.
        tell_all(wiring, &view, Order::Forget(whom.to_owned())).await?;
        await_view(wiring, |view| !is_absent(view)).await.context(
            "the masters have your word, but cannot act on it yet; see `glockworks status`",
        )?;
    }
    match duties[..] {
        [] => println!("No node expects {whom} to come back with files open."),
        _ => println!("The locks of {whom} are free."),
    }
    Ok(())
}

fn named(view: &View, node: &str) -> impl Iterator<Item = Incarnation> {
    let members = view.members.iter();
    members.filter(move |(id, it)| it.name == node || id.to_string() == node).map(|(&id, _)| id)
}

fn find_member(view: &View, node: &str) -> Result<Incarnation> {
    let (live, dead): (Vec<_>, Vec<_>) = named(view, node).partition(|&id| view.is_live(id));
    match (&live[..], &dead[..]) {
        (&[only], _) | ([], &[only, ..]) => Ok(only),
        ([], []) => bail!("no node is called {node}; `glockworks status` lists them"),
        _ => {
            let numbers: Vec<_> = live.iter().map(ToString::to_string).collect();
            bail!("several nodes are called {node}; name one of {}", numbers.join(", "))
        }
    }
}

pub fn drain(arguments: &DrainArguments) -> Result<()> {
    let config = arguments.config.load()?;
    let wiring = Wiring::new(&config, None)?;
    let (name, undo) = (&arguments.master, arguments.undo);
    block_on(async {
        let view = current_view(&wiring).await?;
        let (&id, entry) = (view.masters.iter().find(|(_, entry)| entry.name == *name))
            .with_context(|| {
                format!("no master is called {name}; `glockworks status` lists them")
            })?;
        let has_heir = view.serving().any(|other| other != id);
        ensure!(undo || has_heir, "no other master is serving; start one first");
        let order = if undo { Order::Serve } else { Order::Drain };
        tell(&wiring, entry.address, order)
            .await
            .with_context(|| format!("cannot reach {name}"))?;
        crate::local::note_drained(&config, id, !undo)?;
        await_view(&wiring, |view| view.is_serving(id) == undo).await.with_context(|| {
            format!("{name} has the order, but cannot obey yet; `glockworks status` shows why")
        })?;
        match undo {
            true => println!("{name} has its share of the locks again."),
            false => println!("{name} has handed its locks to the others, and can be stopped."),
        }
        Ok(())
    })
}

pub fn raise_level(config: &ConfigArgument) -> Result<()> {
    block_on(reach_newest_level(&Wiring::new(&config.load()?, None)?))?;
    let (release, level) = (Build::this().release, Build::this().levels.newest);
    println!("The cluster speaks protocol {level}, the newest that release {release} knows.");
    Ok(())
}

pub async fn reach_newest_level(wiring: &Wiring) -> Result<()> {
    let (release, level) = (Build::this().release, Build::this().levels.newest);
    let view = current_view(wiring).await?;
    if view.level >= level {
        return Ok(());
    }
    let store = wiring.build_of_store().await?.filter(|build| !build.speaks(level));
    let behind = some_of(store.map(|_| "store").into_iter().chain(view.unable_to_speak(level)));
    ensure!(
        behind.is_empty(),
        "{behind} cannot speak protocol {level}; install release {release} there, and restart each \
         first"
    );
    tell_all(wiring, &view, Order::RaiseLevel(level)).await?;
    await_view(wiring, |view| view.level == level).await.context(
        "the level has not risen; see `glockworks status`, and run `glockworks raise-level`",
    )
}

async fn current_view(wiring: &Wiring) -> Result<View> {
    let store = wiring.view_store()?;
    let mut view = read_view(&*store).await;
    // On a slow machine, setting up the connection can use up a whole attempt.
    for _ in 1..VIEW_ATTEMPTS {
        if view.is_err() {
            view = read_view(&*store).await;
        }
    }
    if let Err(StoreError::WrongLevel(refusal)) = view {
        bail!(refusal);
    }
    let view = view.context("etcd is not running or has no quorum; see `glockworks status`")?;
    view.context("etcd knows of no cluster; start the masters")
}

async fn tell_all(wiring: &Wiring, view: &View, order: Order) -> Result<()> {
    let answers =
        join_all(view.masters.values().map(|it| tell(wiring, it.address, order.clone()))).await;
    ensure!(answers.iter().any(Result::is_ok), "no master answers; see `glockworks status`");
    Ok(())
}

async fn tell(wiring: &Wiring, master: SocketAddr, order: Order) -> Result<()> {
    let answer = timeout(ANSWER_PATIENCE, give_order(&*wiring.network(), master, order)).await;
    Ok(answer.ok().context("it may be paused or cut off")??)
}

async fn await_view(wiring: &Wiring, is_done: impl Fn(&View) -> bool) -> Option<()> {
    let store = wiring.view_store().ok()?;
    let watch = async {
        while !read_view(&*store).await.is_ok_and(|view| view.as_ref().is_some_and(&is_done)) {
            sleep(POLL).await;
        }
    };
    timeout(OUTCOME_PATIENCE, watch).await.ok()
}
