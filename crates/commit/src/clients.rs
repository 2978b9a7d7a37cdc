//! Request ids (R3).

use ledgerline_bucket::Objects;
use ledgerline_format::{ClientId, RequestId};
use parking_lot::Mutex;

/// The last requests of the client ids that are free.
///
/// A log remembers one outcome for each id. Reusing ids keeps that memory as small as the number
/// of writers, and an id whose outcome is unknown is never reused, so the outcome can be found.
#[derive(Debug, Default)]
pub(crate) struct Clients(Mutex<Vec<RequestId>>);

impl Clients {
    pub fn begin(&self, objects: &Objects) -> RequestId {
        let stamp = objects.now();
        match self.0.lock().pop() {
            Some(last) if last.stamp <= stamp => {
                RequestId { stamp, client: last.client, sequence: last.sequence + 1 }
            }
            _ => RequestId { stamp, client: ClientId(objects.env().random()), sequence: 0 },
        }
    }

    /// Frees the id of a request that was saved or refused.
    pub fn end(&self, id: RequestId) {
        self.0.lock().push(id);
    }
}
