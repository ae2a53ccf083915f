//! `waypoint launch`: lines of launches in, and a line out for each once it is durable.

use std::path::PathBuf;

use futures_util::{StreamExt, TryStreamExt, stream};
use waypoint_client::{Client, HeldLease, api};

use crate::budget::BudgetOptions;
use crate::connection::ClusterOption;
use crate::error::Error;
use crate::input::Input;
use crate::{output, program};

#[derive(clap::Args)]
#[command(after_help = r#"Each line of input is {"id": "a1", "place": "depot-0", "args": […]}.
An id that the batch already has is acknowledged again, and makes no second agent."#)]
pub struct Launch {
    /// The program's main file
    file: PathBuf,
    /// The name by which these launches' results are read
    #[arg(long)]
    batch: String,
    #[command(flatten)]
    imports: program::ImportPaths,
    #[command(flatten)]
    budget: BudgetOptions,
}

#[derive(serde::Serialize)]
struct Acknowledgement {
    id: String,
}

impl Launch {
    pub fn run(self, named: &ClusterOption) -> Result<(), Error> {
        named.with_client(async |client| {
            // The lease comes first, because a program's top level can take long to run.
            let lease = client.take_lease(&self.batch);
            let mut has_refusals = false;
            let sent = self.build_and_send(&client, &lease, &mut has_refusals).await;
            // Ids that a loss has left in doubt are reported last, when there is nothing more to send.
            if sent.is_err() && !has_refusals {
                lease.abandon().await;
                return sent;
            }
            let finished = lease.finish().await;
            sent.and(finished.map_err(Error::from))
        })
    }

    async fn build_and_send(
        &self,
        client: &Client,
        lease: &HeldLease,
        has_refusals: &mut bool,
    ) -> Result<(), Error> {
        let built = program::build(
            &self.imports.sources(&self.file)?,
            self.budget.top_level_budget(),
            |printed| {
                printed.lines().for_each(output::note);
                Ok(())
            },
        )?;
        if !built.has_main {
            return Err(program::lacks_main(&self.file));
        }
        let program = client.put_program(&built.modules).await?;
        let (input, launches) = Input::read(api::Launch::parse);
        let mut launches = launches.fuse().boxed();
        let first = launches.next().await;
        if let Some(first) = &first {
            lease.begin_with(&first.id).await;
        }
        let launches = stream::iter(first).chain(launches);
        let durable = lease.launch(&program, self.budget.limits(), launches);
        let durable =
            durable.inspect_err(|it| *has_refusals = it.code() == Some(api::Code::PlaceLost));
        let lines = durable.map_ok(|launch| Acknowledgement { id: launch.id });
        output::json_lines(lines.map_err(|error| input.locate(error))).await?;
        input.finish()
    }
}
