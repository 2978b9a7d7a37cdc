//! Earlier releases and this one read each other's frames.

use std::time::Duration;

use serde::de::DeserializeOwned;

use super::*;
use crate::codec::{decode, encode};
use crate::map::Founding;
use crate::shard::{Attributes, Blob, Body, Chunk, Id, Novelty};

#[derive(Debug, PartialEq, Serialize, Deserialize)]
enum OldFrame<F, R> {
    Raft { shard: ShardId, fitness: F, message: Bytes },
    Reply(u64, R),
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct FirstFitness {
    disk_full: bool,
    unfit: bool,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
enum FirstResponse {
    Hello { room: u64, map: Option<Map> },
}

#[derive(Serialize, Deserialize)]
enum FirstCommand {
    Put {
        key: String,
        if_absent: bool,
        attributes: Attributes,
        body: Body,
    },
    CompleteUpload {
        key: String,
        upload: Id,
        if_absent: bool,
        parts: Vec<(u16, String)>,
        etag: String,
    },
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct SecondFitness {
    disk_full: bool,
    unfit: bool,
    sync_time: Duration,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
enum SecondResponse {
    Hello { room: u64, sync_time: Duration, map: Option<Map> },
}

/// Reads each frame, and sends it back as this release would.
fn echo<F, R>(fitness: F, hello: R, sync_time: Option<Duration>)
where
    OldFrame<F, R>: Serialize + DeserializeOwned + PartialEq + std::fmt::Debug,
{
    for sent in
        [OldFrame::Raft { shard: 4, fitness, message: "m".into() }, OldFrame::Reply(7, hello)]
    {
        let mut frame = decode(&encode(&sent)).unwrap();
        if let Frame::Raft { fitness: Fitness { sync_time: read, .. }, .. }
        | Frame::Reply(_, Response::Hello(Greeting { sync_time: read, .. })) = &mut frame
        {
            assert_eq!(*read, sync_time);
            read.get_or_insert_default();
        }
        assert_eq!(decode::<OldFrame<F, R>>(&frame.encode()).unwrap(), sent);
        assert_eq!(decode::<Frame>(&frame.encode()).unwrap().encode(), frame.encode());
    }
}

#[test]
fn raft_messages_and_greetings_pass_both_ways() {
    let mut map = Map::new(Founding { nodes: 3, shards: 9 }, Default::default());
    map.addresses.insert(1, "a:9000".into());
    map.learn(4, &Members { index: 70, voters: vec![2, 4, 6], learners: vec![1] });
    for map in [None, Some(map)] {
        let (room, disk_full, unfit, sync_time) = (5, true, false, Duration::from_millis(3));
        echo(
            FirstFitness { disk_full, unfit },
            FirstResponse::Hello { room, map: map.clone() },
            None,
        );
        let hello = SecondResponse::Hello { room, sync_time, map };
        echo(SecondFitness { disk_full, unfit, sync_time }, hello, Some(sync_time));
    }
}

#[test]
fn the_first_release_reads_just_the_commands_that_claim_no_novelty() {
    let (key, blob) = (String::new, Blob { id: Id::fresh(), size: 0 });
    for spacing_ms in [0, 1000] {
        let (if_absent, attributes) = (true, Attributes::default);
        let body = Body { blob, last: Chunk::new(Bytes::new()), etag: key() };
        for command in [
            Command::Put { key: key(), if_absent, attributes: attributes(), body, spacing_ms },
            Command::Repeat { key: key(), if_absent, attributes: attributes(), blob, spacing_ms },
            Command::CompleteUpload {
                key: key(),
                upload: blob.id,
                if_absent,
                parts: Vec::new(),
                etag: key(),
                spacing_ms,
            },
        ] {
            let is_read = decode::<FirstCommand>(&encode(&command)).is_ok();
            assert_eq!(is_read, command.novelty() == Novelty::None, "{command:?}");
        }
    }
}
