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
    names: parking_lot::Mutex<HashMap<NodeId, NameAtNode>>,
}

/// What a node calls the program, if it has it. An owner's name for it changes with the operator's
/// token. It is locked during an upload, so that concurrent requests share that upload.
type NameAtNode = Arc<Mutex<Option<String>>>;

impl Client {
    /// Uploads a program. Each module must come after the modules that it depends on, so the
    /// prelude is first and the main module is last.
    pub async fn put_program(&self, modules: &[Module]) -> Result<Program> {
        let modules = modules.iter().map(|each| BASE64_STANDARD.encode(each.bytes())).collect();
        let upload = Request::new(Method::POST, &["programs"]).with(&Upload { modules });
        let uploaded = self.call(&mut Route::anywhere(), &upload).await?;
        Ok(Program(Arc::new(Inner { uploaded, upload, names: Default::default() })))
    }
}

impl Program {
    pub fn has_main(&self) -> bool {
        self.0.uploaded.has_main
    }

    /// Uploads the program unless the node has it, and returns the name by which to launch it there.
    pub(crate) async fn make_known_at(
        &self,
        client: &Client,
        node: NodeId,
        timeout: Duration,
    ) -> std::result::Result<String, RetryReason> {
        let name = self.name_at(node);
        let was_under_way = name.try_lock().is_err();
        let mut name = name.lock().await;
        if let Some(name) = &*name {
            return Ok(name.clone());
        }
        // Fail at once, or each request that waited for the lock would time out in turn at a frozen
        // node.
        if was_under_way && !client.nodes.seems_alive(node) {
            return Err(RetryReason::Silent("it did not take the program".to_owned()));
        }
        let response = client.nodes.send(node, &self.0.upload, timeout).await?;
        Ok(name.insert(response.whole::<Uploaded>().await?.program).clone())
    }

    pub(crate) async fn note_unknown_at(&self, node: NodeId) {
        *self.name_at(node).lock().await = None;
    }

    fn name_at(&self, node: NodeId) -> NameAtNode {
        self.0.names.lock().entry(node).or_default().clone()
    }
}
