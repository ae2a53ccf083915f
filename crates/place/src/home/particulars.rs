//! Where a launch record keeps its [`Particulars`].

use std::ops::Deref;

use bytes::Bytes;

use super::launch::{Launch, LaunchOption};
use super::parts::{Parts, Whole};
use crate::agent::labels::Labels;
use crate::agent::particulars::{Particulars, detach_start};

impl Launch {
    pub fn particulars(&self) -> Option<&Particulars> {
        self.options.iter().find_map(|option| match option {
            LaunchOption::Particulars(particulars) => Some(particulars),
            _ => None,
        })
    }

    pub fn labels(&self) -> Labels {
        self.particulars().map(|it| it.labels.clone()).unwrap_or_default()
    }

    /// Creates them if need be, which needs version 15.
    pub(crate) fn edit_particulars(&mut self, edit: impl FnOnce(&mut Particulars)) {
        let mut particulars = self.take_particulars().unwrap_or_default();
        edit(&mut particulars);
        self.options.reserve_exact(1);
        self.options.push(LaunchOption::Particulars(particulars));
    }

    pub(super) fn take_particulars(&mut self) -> Option<Particulars> {
        let is_it = |option: &mut _| matches!(option, LaunchOption::Particulars(_));
        let LaunchOption::Particulars(it) = self.options.extract_if(.., is_it).next()? else {
            return None;
        };
        Some(it)
    }

    /// Takes arguments as a claim has them.
    pub(super) fn set_arguments(&mut self, claimed: &Bytes) {
        self.short_arguments = self.take_attachments(claimed);
    }

    /// Takes the labels and the start that are attached to these arguments, and returns the JSON.
    pub(crate) fn take_attachments(&mut self, claimed: &Bytes) -> Bytes {
        let (start, labelled) = detach_start(claimed);
        let labels = Labels::attached_to(&labelled);
        if !labels.is_empty() {
            self.edit_particulars(|it| it.labels = labels);
        }
        if start.is_some() {
            self.edit_particulars(|it| it.started_at = it.started_at.or(start));
        }
        Labels::detach_from(&labelled)
    }
}

impl<R: Deref<Target = Launch>, P: Deref<Target = Parts>> Whole<R, P> {
    /// The arguments as a claim has them, or nothing if they have been lost.
    pub fn claimed_arguments(&self) -> Bytes {
        let arguments = self.arguments();
        if arguments.is_empty() { arguments } else { self.labels().attach_to(arguments) }
    }
}
