//! One transaction's use of a connection.

use std::sync::Arc;

use tokio::sync::SemaphorePermit;

use super::session::Session;
use crate::pool::Pool;

/// Unless it is released, its connection closes with it.
pub struct Lease<'a> {
    pub session: Arc<Session>,
    pool: &'a Pool<Arc<Session>>,
    permit: Option<SemaphorePermit<'a>>,
}

impl<'a> Lease<'a> {
    pub fn new(
        session: Arc<Session>,
        pool: &'a Pool<Arc<Session>>,
        permit: SemaphorePermit<'a>,
    ) -> Self {
        Lease { session, pool, permit: Some(permit) }
    }

    /// Lets another transaction have the connection. This one may still await answers, but must send nothing more.
    pub fn release(&mut self) {
        if let Some(_permit) = self.permit.take() {
            self.pool.give_back(self.session.clone());
        }
    }

    pub fn is_released(&self) -> bool {
        self.permit.is_none()
    }

    pub fn is_wanted_by_another(&self) -> bool {
        self.pool.has_waiters()
    }
}
