//! One transaction's use of a connection.

use std::sync::Arc;

use tokio::sync::SemaphorePermit;

use super::session::Session;
use crate::pool::Pool;

pub struct Lease<'a> {
    pub session: Arc<Session>,
    pool: &'a Pool<Arc<Session>>,
    _permit: SemaphorePermit<'a>,
}

impl<'a> Lease<'a> {
    pub fn new(
        session: Arc<Session>,
        pool: &'a Pool<Arc<Session>>,
        permit: SemaphorePermit<'a>,
    ) -> Self {
        Lease { session, pool, _permit: permit }
    }
}

impl Drop for Lease<'_> {
    /// The next transaction may be another owner's, so a session that is not known to be clean closes.
    fn drop(&mut self) {
        if self.session.is_clean() {
            self.pool.give_back(self.session.clone());
        }
    }
}
