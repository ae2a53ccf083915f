//! Binding and listing resources.

use std::sync::Arc;

use crate::command::{OutsideCommand, OutsideReply, Rejection, Reply, ResourceStatus};
use crate::host::Context;
use crate::ids::{Name, PlaceId, SessionId};
use crate::leader::Leader;
use crate::leader::command::{CommandResult, own};
use crate::outside::{Binding, Bound};
use crate::record::OutsideChange;

const BINDINGS_MAX: usize = 256;

impl Leader {
    pub(in crate::leader) fn perform_outside(
        &mut self,
        context: Context<'_>,
        at: PlaceId,
        command: OutsideCommand,
    ) -> CommandResult {
        own(self.draft.state(), at)?;
        match command {
            OutsideCommand::Bind { name, binding, session, cluster } => {
                self.bind(context, name, binding, session, &cluster)?
            }
            OutsideCommand::Resume { name, session } => {
                let divergence = self.resume_database(context, name, session)?;
                return Ok(Reply::Outside(OutsideReply::Resumed(divergence)));
            }
            OutsideCommand::HasCommits(name) => {
                let bound = self.draft.state().outside.bindings.0.get(&name);
                let has_commits = bound.is_some_and(|it| self.may_have_commits(it.identity));
                return Ok(Reply::Outside(OutsideReply::HasCommits(has_commits)));
            }
            OutsideCommand::List => {
                return Ok(Reply::Outside(OutsideReply::Resources(self.resources())));
            }
            OutsideCommand::Report(attempt, result) => {
                self.take_result(context, attempt, result)?
            }
        }
        Ok(Reply::Done)
    }

    fn bind(
        &mut self,
        context: Context<'_>,
        name: Name,
        binding: Option<Binding>,
        session: SessionId,
        cluster: &str,
    ) -> Result<(), Rejection> {
        let state = self.draft.state();
        let (bindings, invalid) = (&state.outside.bindings.0, |why| Err(Rejection::Invalid(why)));
        let earlier = bindings.get(&name);
        match (&binding, earlier) {
            _ if state.outside.sessions.get(&name) >= Some(&session) => return Ok(()),
            (Some(new), Some(old)) if new.kind != old.binding.kind => {
                return invalid(format!(
                    "`{name}` is {}: unbind it first",
                    old.binding.kind.describe()
                ));
            }
            (Some(_), None) if self.draft.tables().exists(&name) => {
                return invalid(format!("`{name}` is the name of a table"));
            }
            (Some(_), None) if bindings.len() >= BINDINGS_MAX => {
                return invalid(format!("a place may have {BINDINGS_MAX} resources at most"));
            }
            _ => {}
        }
        let is_same = earlier.map(|it| &*it.binding) == binding.as_ref();
        let identity = self.identity_of(context, &name, cluster);
        if binding.is_none() {
            self.close_lane(context, identity)?;
        }
        self.dispatcher.withdraw(identity, |_| !is_same);
        if binding.is_none() {
            self.keep_history(&name, identity);
            self.dispatcher.set_lane_aside(identity, session);
        }
        let bound = binding.map(|binding| Bound { identity, binding: Arc::new(binding) });
        self.change_outside(OutsideChange::Bind { name, session, bound });
        Ok(())
    }

    fn resources(&self) -> Vec<ResourceStatus> {
        let status = |(name, bound): (&Name, &Bound)| ResourceStatus {
            name: name.clone(),
            binding: Binding::clone(&bound.binding),
            calls: self.dispatcher.lanes.get(&bound.identity).map_or(0, |lane| lane.calls),
            trouble: bound.binding.why_blank().or_else(|| self.trouble_with(name)),
        };
        self.draft.state().outside.bindings.0.iter().map(status).collect()
    }

    /// Why the latest attempt to use a resource failed, if any calls still wait for it.
    pub(in crate::leader) fn trouble_with(&self, name: &Name) -> Option<String> {
        let bound = self.draft.state().outside.bindings.0.get(name)?;
        self.dispatcher.lanes.get(&bound.identity)?.trouble.clone()
    }
}
