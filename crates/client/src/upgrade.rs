//! Ending a rolling upgrade.

use hyper::Method;

use crate::api::Finalized;
use crate::request::Request;
use crate::route::Route;
use crate::{Client, Result};

impl Client {
    /// Switches the cluster to the newest format that its nodes support, and returns that.
    pub async fn finalize_upgrade(&self) -> Result<u8> {
        let request = Request::new(Method::POST, &["upgrade", "finalize"]);
        let Finalized { format } =
            self.call(&mut Route::anywhere().for_a_change(), &request).await?;
        Ok(format)
    }
}
