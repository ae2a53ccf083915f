//! An uploaded program, and which nodes have been given it. A node keeps an upload only for a
//! while, and acknowledges it before it is on disk, so a crash may lose it. The client therefore
//! keeps the bytes, and uploads them again when a node lacks them.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use hyper::Method;
use tokio::sync::Mutex;
use waypoint_machine::Module;
use waypoint_map::NodeId;
use waypoint_place::VERSION_16;

use crate::api::{Upload, Uploaded};
use crate::request::{Request, RetryReason};
use crate::route::Route;
use crate::{Client, Result};

/// A program that a node has accepted. Cheap to clone.
#[derive(Clone)]
pub struct Program(Arc<Inner>);

struct Inner {
    uploaded: Uploaded,
    upload: Request,
    /// Whether each node has the program. A node's flag is locked during an upload, so that
    /// concurrent requests share that upload.
    is_at: parking_lot::Mutex<HashMap<NodeId, Arc<Mutex<bool>>>>,
}

impl Client {
    /// Whether the cluster may still have nodes of release 0.4, which a build must know. An upgrade that is final stays
    /// so, and only a map that says otherwise can be too old.
    pub async fn may_have_older_nodes(&self) -> bool {
        let says_so = || self.nodes.map_cache().map.cluster_version < VERSION_16;
        if says_so() {
            self.refresh_map().await;
        }
        says_so()
    }

    /// Uploads a program. Each module must come after the modules that it depends on, so the
    /// prelude is first and the main module is last.
    pub async fn put_program(&self, modules: &[Module]) -> Result<Program> {
        let modules = modules.iter().map(|each| BASE64_STANDARD.encode(each.bytes())).collect();
        let upload = Request::new(Method::POST, &["programs"]).with(&Upload { modules });
        let uploaded = self.call(&mut Route::anywhere(), &upload).await?;
        Ok(Program(Arc::new(Inner { uploaded, upload, is_at: Default::default() })))
    }
}

impl Program {
    /// The program's hash, in hexadecimal.
    pub fn hash(&self) -> &str {
        &self.0.uploaded.program
    }

    pub fn has_main(&self) -> bool {
        self.0.uploaded.has_main
    }

    pub(crate) async fn make_known_at(
        &self,
        client: &Client,
        node: NodeId,
        timeout: Duration,
    ) -> std::result::Result<(), RetryReason> {
        let is_at = self.is_at(node);
        let was_under_way = is_at.try_lock().is_err();
        let mut is_at = is_at.lock().await;
        if *is_at {
            return Ok(());
        }
        // Fail at once, or each request that waited for the lock would time out in turn at a frozen
        // node.
        if was_under_way && !client.nodes.seems_alive(node) {
            return Err(RetryReason::Silent("it did not take the program".to_owned()));
        }
        let response = client.nodes.send(node, &self.0.upload, timeout).await?;
        response.whole::<Uploaded>().await?;
        *is_at = true;
        Ok(())
    }

    pub(crate) async fn note_unknown_at(&self, node: NodeId) {
        *self.is_at(node).lock().await = false;
    }

    fn is_at(&self, node: NodeId) -> Arc<Mutex<bool>> {
        self.0.is_at.lock().entry(node).or_default().clone()
    }
}
