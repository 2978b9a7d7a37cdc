//! Unpacking calls within a bound on memory. A packed call's length says nothing of its size.

use std::sync::Arc;

use bytes::Bytes;
use ledgerline_format::codec::{self, DecodeError};
use ledgerline_format::{Error, Result};
use tokio::sync::Semaphore;

use super::{Call, Place, Room};

/// All of these are bytes once unpacked. The first is a few thousand files.
const LARGEST_ORDINARY: u64 = 1 << 20;
const LARGEST: u64 = 512 << 20;
const ALL_ORDINARY: usize = 256 << 20;
const ALL_LARGE: usize = 512 << 20;
const LARGE_UNPACKED_AT_ONCE: usize = 2;

#[derive(Debug)]
pub(super) struct Intake {
    room: Room,
    unpacking: Arc<Semaphore>,
    largest: u64,
}

impl Intake {
    pub fn new() -> Self {
        Self::with_room(LARGEST, ALL_LARGE)
    }

    fn with_room(largest: u64, all_large: usize) -> Self {
        let room = Room::new(LARGEST_ORDINARY, ALL_ORDINARY, all_large);
        Self { room, unpacking: Arc::new(Semaphore::new(LARGE_UNPACKED_AT_ONCE)), largest }
    }

    /// A call, and the place to hold for as long as it is kept.
    pub async fn admit(&self, packed: &[u8]) -> Result<(Call, Place)> {
        let decoded = match codec::decode_within(packed, LARGEST_ORDINARY) {
            Err(DecodeError::TooLarge) => {
                Box::pin(self.decode_large(Bytes::copy_from_slice(packed))).await?
            }
            decoded => decoded,
        };
        let (call, bytes) = decoded
            .map_err(|error| Error::InvalidInput(format!("the call is unreadable: {error}")))?;
        Ok((call, self.room.take(bytes).ok_or_else(full)?))
    }

    /// A giant commit takes a second to decode, which must not hold up a thread that commits.
    async fn decode_large(&self, packed: Bytes) -> Result<Result<(Call, u64), DecodeError>> {
        let turn = self.unpacking.clone().acquire_owned().await.map_err(|_| full())?;
        let largest = self.largest;
        // The turn goes with the work, which a caller who hangs up does not stop.
        let decode = move || (codec::decode_within(&packed, largest), turn);
        Ok(tokio::task::spawn_blocking(decode).await.map_err(|_| full())?.0)
    }
}

fn full() -> Error {
    Error::Unavailable("the relay has no room for the call".to_owned())
}

#[cfg(test)]
mod tests {
    use ledgerline_format::{
        Action, ClientId, Features, LogId, Request, RequestId, TableId, Time, Transaction,
    };

    use super::*;

    fn call(mib: usize) -> Bytes {
        let action = Action::Claim { name: "a".repeat(mib << 20), epoch: 0 };
        let id = RequestId { stamp: Time(0), client: ClientId(0), sequence: 0 };
        let writes = vec![(TableId(1), action, None)];
        let request = Request::Coordinate(Transaction {
            id,
            writes,
            naming: None,
            after: Time(0),
            features: Features::ALL,
        });
        codec::encode(&Call::Submit {
            log: LogId::Lake,
            request,
            forwarded: false,
            may_leave: false,
        })
    }

    #[tokio::test]
    async fn calls_count_for_what_they_unpack_to() {
        let intake = Intake::with_room(8 << 20, 10 << 20);
        assert!(call(9).len() < 1024);
        assert!(matches!(intake.admit(&call(9)).await, Err(Error::InvalidInput(_))));

        let first = intake.admit(&call(7)).await.unwrap();
        assert!(matches!(intake.admit(&call(4)).await, Err(Error::Unavailable(_))));
        let _others =
            (intake.admit(&call(2)).await.unwrap(), intake.admit(&call(0)).await.unwrap());
        drop(first);
        assert!(intake.admit(&call(4)).await.is_ok());
    }
}
