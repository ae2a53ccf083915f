//! `waypoint launch`: lines of launches in, and a line out for each once it is durable.

use std::path::PathBuf;

use futures_util::TryStreamExt;
use waypoint_client::{Client, Comparison, Launcher, api};

use crate::budget::BudgetOptions;
use crate::connection::ClusterOption;
use crate::error::Error;
use crate::input::Input;
use crate::{output, program};

#[derive(clap::Args)]
#[command(after_help = r#"Each line of input is {"id": "a1", "place": "depot-0", "args": […]}.
It may have "labels" too, such as {"customer": "acme"}, by which the launch can be found.
An id that the batch already has makes no second agent. It is acknowledged again if its place,
its arguments, its labels, the source and its data files are the same, and is otherwise a conflict."#)]
pub struct Launch {
    /// The program's main file
    file: PathBuf,
    /// The name by which these launches' results are read
    #[arg(long)]
    batch: String,
    /// Name this launcher, so that a later one of the same name repeats it [default: its first id]
    #[arg(long = "as", value_name = "NAME")]
    name: Option<String>,
    /// What becomes of an agent that fails
    #[arg(long, value_name = "ACTION", default_value = "fail")]
    on_failure: OnFailure,
    #[command(flatten)]
    imports: program::ImportPaths,
    #[command(flatten)]
    budget: BudgetOptions,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum OnFailure {
    /// Its failure is final
    Fail,
    /// Its step is dropped, and it waits for `retry` or `cancel`
    Hold,
}

#[derive(serde::Serialize)]
struct Acknowledgement {
    id: String,
}

impl Launch {
    pub fn run(self, named: &ClusterOption) -> Result<(), Error> {
        named.with_client(async |client| {
            // The launcher reports first, because a program's top level can take long to run.
            let (input, launches) = Input::read(api::Launch::parse);
            let mut launcher =
                client.begin_launcher(&self.batch, self.name.as_deref(), launches)?;
            let mut has_refusals = false;
            let sent = self.build_and_send(&client, &mut launcher, &input, &mut has_refusals).await;
            // Refused ids are reported last, once every line that was read has had its verdict.
            let (refused, stopped) = match has_refusals || sent.is_ok() {
                true => (sent, input.finish()),
                false => (Ok(()), sent),
            };
            if stopped.is_err() {
                launcher.fail().await;
                refused.unwrap_or_else(|error| output::note(&error.to_string()));
                return stopped;
            }
            let finished = launcher.finish().await;
            if matches!(finished, Ok(Comparison::Unanswered)) {
                output::note(
                    "this does not count as a repeat of the unfinished launcher with the same first id, because a place \
                     did not say how far that one got: repeat it once every place serves, or give --as with that id",
                );
            }
            refused.and(finished.map(drop).map_err(Error::from))
        })
    }

    async fn build_and_send(
        &self,
        client: &Client,
        launcher: &mut Launcher,
        input: &Input,
        has_refusals: &mut bool,
    ) -> Result<(), Error> {
        let program = program::upload(client, &self.file, &self.imports, &self.budget).await?;
        let lines = input.clone();
        let on_failure = match self.on_failure {
            OnFailure::Fail => api::OnFailure::Fail,
            OnFailure::Hold => api::OnFailure::Hold,
        };
        let durable =
            launcher.launch(&program, self.budget.limits(), on_failure, move |item, problem| {
                output::note(&format!("line {}: conflict: {problem}", lines.line_of(item)));
            });
        let durable = durable.inspect_err(|it| {
            *has_refusals = matches!(it.code(), Some(api::Code::PlaceLost | api::Code::Conflict))
        });
        let lines = durable.map_ok(|launch| Acknowledgement { id: launch.id });
        output::json_lines(lines.map_err(|error| input.locate(error))).await
    }
}
