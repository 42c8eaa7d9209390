//! Handing each message from another node to the layer that deals with it.

use std::rc::Rc;

use bytes::Bytes;
use futures::FutureExt;
use glockworks_runtime::now;
use serde::Serialize;

use crate::calls::reaper::Reaper;
use crate::hot::{Answer, Reply, Work};
use crate::interface::Error;
use crate::peers::allowances::{hear_of_table, report_counts, serve_draw};
use crate::peers::messages::Message;
use crate::peers::orphans::own_orphans;
use crate::setback::Setback;

fn encode(answer: &impl Serialize) -> Bytes {
    postcard::to_stdvec(answer).expect("an answer can always be encoded").into()
}

pub(crate) fn start_serving(reaper: &Rc<Reaper>) {
    let (member, reaper) = (&reaper.node.member, Rc::downgrade(reaper));
    member.serve(Rc::new(move |caller, request: Bytes| {
        let reaper = reaper.upgrade();
        async move {
            let mut is_unblemished = false;
            let reply: Reply = match (reaper, postcard::from_bytes::<Message<Work>>(&request)) {
                (Some(reaper), Ok(message)) if !message.is_well_formed(&reaper.node.geometry) => {
                    Err(Error::Invalid.into())
                }
                (Some(reaper), Ok(Message::Call(call))) => {
                    let reply = reaper.hosts.serve(caller, &call).await;
                    is_unblemished = reply.is_ok()
                        && call.work.brings_a_verdict()
                        && reaper.hosts.is_unblemished(call.inode, call.tenure);
                    reply
                }
                (Some(reaper), Ok(Message::Moving { from, to })) => {
                    let receipt = reaper.locks.upper.directory_will_move(from, to);
                    return postcard::to_stdvec(&receipt).unwrap_or_default().into();
                }
                (Some(reaper), Ok(Message::HeardInTime { directory, receipt })) => {
                    reaper.peers.follow_move(directory, receipt).await;
                    return Bytes::new();
                }
                (Some(reaper), Ok(Message::Removing(directory))) => {
                    reaper.locks.upper.directory_may_be_removed(directory);
                    return Bytes::new();
                }
                (Some(reaper), Ok(Message::Removed(directory))) => {
                    reaper.peers.hear_of_removal(directory).await;
                    return Bytes::new();
                }
                (Some(reaper), Ok(Message::ProtectionChanged(inode))) => {
                    reaper.locks.give_up_if_hung(reaper.locks.upper.renew_protection(inode)).await;
                    return Bytes::new();
                }
                (Some(reaper), Ok(Message::Grown(growth))) => {
                    return encode(&reaper.sizes.follow_growth(caller, growth).await);
                }
                (Some(reaper), Ok(Message::Unwatched { inode, tenure, word })) => {
                    reaper.sizes.hear_of_close((caller, word), inode, tenure);
                    return Bytes::new();
                }
                (Some(reaper), Ok(Message::ReportTail(inode))) => {
                    return encode(&reaper.hosts.report_tail(inode));
                }
                (Some(reaper), Ok(Message::Durable { inode, series, size })) => {
                    reaper.hosts.hear_of_commit(inode, series, size);
                    return Bytes::new();
                }
                (Some(reaper), Ok(news @ (Message::Shrunk(inode) | Message::TakenBack(inode)))) => {
                    match (news, reaper.locks.inodes.get(inode)) {
                        (Message::Shrunk(_), Some(state)) => state.note_shrink(),
                        (_, Some(state)) => state.note_taken_back(),
                        (_, None) => {}
                    }
                    reaper.locks.upper.review_size(inode).await;
                    return encode(&reaper.locks.upper.is_watching(inode));
                }
                (Some(reaper), Ok(Message::SendStores(inode))) => {
                    return encode(&reaper.hosts.send_stores(inode).await);
                }
                (Some(reaper), Ok(Message::ReportStores(inode))) => {
                    return encode(&reaper.locks.upper.may_store(inode));
                }
                (Some(reaper), Ok(Message::ReportCloses(target))) => {
                    reaper.peers.report_closes(target).await;
                    return Bytes::new();
                }
                (Some(reaper), Ok(Message::Count(orphans))) => {
                    return encode(&reaper.answer_census(orphans).await);
                }
                (Some(reaper), Ok(Message::CountAndKeepStill)) => {
                    let count = reaper.answer_census(Vec::new()).await;
                    return encode(&(count, reaper.node.stillness.promise(caller)));
                }
                (Some(reaper), Ok(Message::Stirred)) => {
                    reaper.hear_of_stirring(caller);
                    return Bytes::new();
                }
                (Some(reaper), Ok(Message::CountAll(orphans))) => {
                    return encode(&Box::pin(reaper.count_for_another(orphans)).await);
                }
                (Some(reaper), Ok(Message::Recall(recall))) => {
                    return encode(
                        &Box::pin(reaper.hosts.claims.recaller.answer(&reaper.hosts, recall)).await,
                    );
                }
                (Some(reaper), Ok(Message::ReadChunk(inode, bytes))) => {
                    return encode(&Box::pin(reaper.peers.read_as_home(inode, bytes)).await);
                }
                (Some(reaper), Ok(Message::Deputise(split, taken))) => {
                    return encode(&reaper.hosts.claims.deputy.begin(
                        &reaper.node.tasks,
                        split,
                        taken,
                    ));
                }
                (Some(reaper), Ok(Message::Reserve(split, name))) => {
                    return encode(&reaper.hosts.claims.deputy.reserve(split, name));
                }
                (Some(reaper), Ok(Message::Quotas(table))) => {
                    return encode(&hear_of_table(&reaper.peers, table));
                }
                (Some(reaper), Ok(Message::Draw(draw))) => {
                    return encode(&Box::pin(serve_draw(&reaper.peers, caller, draw)).await.ok());
                }
                (Some(reaper), Ok(Message::Recount(recount))) => {
                    return encode(&Box::pin(report_counts(&reaper.peers, recount)).await.ok());
                }
                (Some(reaper), Ok(Message::CallInPromises(budget))) => {
                    reaper.hosts.call_in_promises(Some(budget)).await;
                    return Bytes::new();
                }
                (Some(reaper), Ok(Message::Orphans { from })) => {
                    return encode(&Box::pin(own_orphans(&reaper.peers, from)).await.ok());
                }
                (Some(reaper), Ok(Message::Unwalked(top, inode))) => {
                    reaper.peers.unwalked.add(top, inode);
                    return Bytes::new();
                }
                (None, _) => Err(Setback::NotHost),
                (_, Err(_)) => Err(Error::Invalid.into()),
            };
            // The host's own trouble is not the caller's, and the work may be half committed.
            // An empty reply leaves it in doubt, so the caller tries again with the next host.
            if let Err(Setback::Failed(Error::Fenced | Error::Unavailable(_))) = reply {
                return Bytes::new();
            }
            // Earlier releases do not look past the time.
            encode(&(reply.map(Answer::packed), now().as_nanoseconds(), is_unblemished))
        }
        .boxed_local()
    }));
}
