//! The versions of the agent. The cluster hears nothing of a release until its first agent is due.

use tokio::sync::OnceCell;
use waypoint_client::{Client, Program, Result};
use waypoint_machine::Module;

/// The agent, compiled.
#[derive(Clone)]
pub struct Code {
    pub first: Vec<Module>,
    /// Of [`crate::workload::Workload::released_version`].
    pub released: Vec<Module>,
    /// Each is empty if the night has none.
    pub errand: Vec<Module>,
    pub sleeper: Vec<Module>,
}

pub(crate) struct Programs {
    pub first: Program,
    released: OnceCell<Program>,
    released_modules: Vec<Module>,
}

impl Programs {
    pub async fn upload_first(client: &Client, code: &Code) -> Result<Programs> {
        let first = client.put_program(&code.first).await?;
        Ok(Programs { first, released: OnceCell::new(), released_modules: code.released.clone() })
    }

    pub async fn release(&self, client: &Client) -> Result<&Program> {
        self.released.get_or_try_init(|| client.put_program(&self.released_modules)).await
    }
}
