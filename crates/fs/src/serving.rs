//! Handing each message from another node to the layer that deals with it.

use std::rc::Rc;

use bytes::Bytes;
use futures::FutureExt;
use glockworks_runtime::now;
use serde::Serialize;

use crate::calls::reaper::Reaper;
use crate::hot::{Reply, Work};
use crate::interface::Error;
use crate::peers::messages::Message;
use crate::setback::Setback;

fn encode(answer: &impl Serialize) -> Bytes {
    postcard::to_stdvec(answer).expect("an answer can always be encoded").into()
}

pub(crate) fn start_serving(node: &Rc<Reaper>) {
    let (member, node) = (&node.member, Rc::downgrade(node));
    member.serve(Rc::new(move |caller, request: Bytes| {
        let node = node.upgrade();
        async move {
            let mut is_unblemished = false;
            let reply: Reply = match (node, postcard::from_bytes::<Message<Work>>(&request)) {
                (Some(node), Ok(message)) if !message.is_well_formed(&node.geometry) => {
                    Err(Error::Invalid.into())
                }
                (Some(node), Ok(Message::Call(call))) => {
                    let reply = node.serve(caller, &call).await;
                    is_unblemished = reply.is_ok()
                        && call.work.brings_a_verdict()
                        && node.is_unblemished(call.inode, call.tenure);
                    reply
                }
                (Some(node), Ok(Message::Moving { from, to })) => {
                    let receipt = node.upper.directory_will_move(from, to);
                    return postcard::to_stdvec(&receipt).unwrap_or_default().into();
                }
                (Some(node), Ok(Message::HeardInTime { directory, receipt })) => {
                    node.follow_move(directory, receipt).await;
                    return Bytes::new();
                }
                (Some(node), Ok(Message::Removing(directory))) => {
                    node.upper.directory_may_be_removed(directory);
                    return Bytes::new();
                }
                (Some(node), Ok(Message::Removed(directory))) => {
                    node.hear_of_removal(directory).await;
                    return Bytes::new();
                }
                (Some(node), Ok(Message::ProtectionChanged(inode))) => {
                    node.give_up_if_hung(node.upper.renew_protection(inode)).await;
                    return Bytes::new();
                }
                (Some(node), Ok(Message::Grown(growth))) => {
                    return encode(&node.follow_growth(caller, growth).await);
                }
                (Some(node), Ok(Message::Unwatched { inode, tenure, word })) => {
                    node.hear_of_close((caller, word), inode, tenure);
                    return Bytes::new();
                }
                (Some(node), Ok(Message::ReportTail(inode))) => {
                    return encode(&node.report_tail(inode));
                }
                (Some(node), Ok(Message::Durable { inode, series, size })) => {
                    node.hear_of_commit(inode, series, size);
                    return Bytes::new();
                }
                (Some(node), Ok(Message::Shrunk(inode))) => {
                    node.upper.review_size(inode).await;
                    return encode(&node.upper.is_watching(inode));
                }
                (Some(node), Ok(Message::SendStores(inode))) => {
                    return encode(&node.send_stores(inode).await);
                }
                (Some(node), Ok(Message::ReportStores(inode))) => {
                    return encode(&node.upper.may_store(inode));
                }
                (Some(node), Ok(Message::ReportEntry(inode))) => {
                    return encode(&node.report_entry(inode));
                }
                (Some(node), Ok(Message::ReportCloses(target))) => {
                    node.report_closes(target).await;
                    return Bytes::new();
                }
                (Some(node), Ok(Message::Count(orphans))) => {
                    return encode(&node.answer_census(orphans).await);
                }
                (Some(node), Ok(Message::Recall(recall))) => {
                    return encode(
                        &Box::pin(node.claims.recaller.answer(&node.hosts, recall)).await,
                    );
                }
                (Some(node), Ok(Message::ReadChunk(inode, bytes))) => {
                    return encode(&Box::pin(node.read_as_home(inode, bytes)).await);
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
            encode(&(reply, now().as_nanoseconds(), is_unblemished))
        }
        .boxed_local()
    }));
}
