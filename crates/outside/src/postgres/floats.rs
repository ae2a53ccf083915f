//! Keeping the digits of a long float.
//!
//! The server rounds a `float8` to 15 digits on its way to a `numeric`, by routes that no inferred type shows. The opposite cast
//! loses nothing. So **each use of a longer float is a `numeric`**, unless
//!
//! - the server infers a float for it,
//! - it is computed with something other than a `numeric`, as in `quantity * $1`, or
//! - a column of the result would get another type.
//!
//! Most parameters can be settled whole, and many in one question. If a parameter's uses differ, some get a copy of it.

use std::borrow::Cow;
use std::collections::BTreeSet;

use tokio_postgres::types::Type;

use super::inference::{Inference, TRIES_MAX};
use super::mentions::Mentions;
use super::parameters::{Parameter, is_float, is_numeric};
use super::server::Failure;

impl<'p> Inference<'_, 'p> {
    /// Gives a type to each float that is to keep its digits, and returns the statement to run. The inner error is the message of
    /// a `TypeError`.
    pub async fn find_numerics(mut self) -> Result<Result<Cow<'p, str>, String>, Failure> {
        let unchanged = Ok(Ok(Cow::Borrowed(self.sql)));
        if !self.parameters.iter().any(Parameter::is_long_float) {
            return unchanged;
        }
        let mentions = Mentions::new(self.sql, self.parameters.len());
        let mut floats = self.those(|it| it.exact_type().is_some());
        let computed = mentions.only_computed_together(&floats);
        floats.retain(|it| computed.binary_search(it).is_err());
        let long = BTreeSet::from_iter(
            floats.iter().copied().filter(|it| self.parameters[*it].is_long_float()),
        );
        if long.is_empty() {
            return unchanged;
        }
        let exact = self.floats_to_make_exact(&mentions, &floats, &long).await?;
        let mut shared =
            Vec::from_iter(long.iter().copied().filter(|it| mentions.of(*it).len() > 1));
        if exact.is_empty() && shared.is_empty() && self.tries < TRIES_MAX {
            return unchanged;
        }
        let Some(columns) = self.columns(self.sql).await? else { return unchanged };
        self.make_exact(&mentions, exact, &columns).await?;
        shared.retain(|it| self.parameters[*it].chosen_type.is_none());
        let sql = self.set_uses_apart(&mentions, &shared, &columns).await?;
        if self.tries >= TRIES_MAX {
            let advice =
                "pass a `Decimal` for a `numeric`, or write `::float8` after the parameter";
            return Ok(Err(format!(
                "the statement has too many floats to tell which would be rounded: {advice}"
            )));
        }
        Ok(Ok(Cow::Owned(sql)))
    }

    /// The long ones that no use seems to want as floats. And the short ones that may share an expression with them: one `float8`
    /// in a `values` list or a `coalesce` would make floats of the others.
    async fn floats_to_make_exact(
        &mut self,
        mentions: &Mentions<'_>,
        floats: &[usize],
        long: &BTreeSet<usize>,
    ) -> Result<Vec<usize>, Failure> {
        let is_operand = |it: usize| mentions.of(it).iter().any(|it| mentions.is_operand(it));
        let (mut exact, mut groups) = (Vec::new(), vec![floats.to_vec()]);
        while let Some(group) = groups.pop().filter(|_| self.tries < TRIES_MAX) {
            let (longs, shorts): (Vec<usize>, Vec<_>) =
                group.iter().partition(|it| long.contains(it));
            let is_whole = group.len() == floats.len();
            if longs.is_empty() {
                continue;
            }
            let Ok(types) = self.parse(&group, Type::UNKNOWN).await? else {
                let (operands, others): (Vec<usize>, Vec<_>) =
                    group.iter().partition(|it| is_operand(**it));
                match (operands.len(), others.len()) {
                    (0, _) => exact.extend(others),
                    (1, 0) => {}
                    (_, 0) => groups.extend(mentions.divide(&operands)),
                    _ => groups.extend([operands, others]),
                }
                continue;
            };
            let is_exact = |it: &usize| match (is_operand(*it), mentions.of(*it).len() > 1) {
                (true, is_shared) => !is_shared && is_numeric(&types[*it]),
                // A part may be inferred to be floats only because the others are.
                (false, is_shared) => is_shared || !is_whole || !is_float(&types[*it]),
            };
            exact.extend(longs.iter().copied().filter(is_exact));
            if shorts.is_empty() {
                continue;
            }
            let beside_floats = self.parse(&longs, Type::UNKNOWN).await?.ok();
            let is_dragged =
                |it: usize| beside_floats.as_ref().is_none_or(|types| is_float(&types[it]));
            let needy = longs.iter().filter(|it| is_numeric(&types[**it]) || is_dragged(**it));
            let needy = BTreeSet::from_iter(
                needy.map(|it| &types[*it]).filter(|it| !is_float(it)).map(Type::oid),
            );
            let goes_along = |it: &usize| {
                needy.contains(&types[*it].oid()) && (!is_operand(*it) || is_numeric(&types[*it]))
            };
            exact.extend(shorts.into_iter().filter(goes_along));
        }
        Ok(exact)
    }

    /// As many as leave the result's columns as they are.
    async fn make_exact(
        &mut self,
        mentions: &Mentions<'_>,
        floats: Vec<usize>,
        columns: &[Type],
    ) -> Result<(), Failure> {
        let mut groups = vec![floats];
        while let Some(group) = groups.pop().filter(|it| !it.is_empty() && self.tries < TRIES_MAX) {
            for float in &group {
                self.parameters[*float].chosen_type = self.parameters[*float].exact_type();
            }
            if self.columns(self.sql).await?.as_deref() != Some(columns) {
                group.iter().for_each(|it| self.parameters[*it].chosen_type = None);
                if group.len() > 1 {
                    groups.extend(mentions.divide(&group));
                }
            }
        }
        Ok(())
    }

    /// Adds an exact copy for each use that should have one, and returns the statement that names them.
    async fn set_uses_apart(
        &mut self,
        mentions: &Mentions<'_>,
        floats: &[usize],
        columns: &[Type],
    ) -> Result<String, Failure> {
        let mut apart = Vec::new();
        let uses = Vec::from_iter(
            floats.iter().flat_map(|it| mentions.of(*it).iter().map(|at| (*it, at))),
        );
        for (float, span) in uses {
            if self.tries >= TRIES_MAX {
                break;
            }
            let sql = mentions.set_apart(apart.iter().copied().chain([span]));
            let open = [self.declared_types(), vec![Type::UNKNOWN]].concat();
            // The server refuses an open parameter that is not used, so no literal or comment is ever changed.
            let Ok(types) = self.parse_text(&sql, &open).await? else { continue };
            let wanted = &types[self.parameters.len()];
            if is_float(wanted) || mentions.is_operand(span) && !is_numeric(wanted) {
                continue;
            }
            let mut copy = self.parameters[float].clone();
            copy.chosen_type = copy.exact_type();
            self.parameters.push(copy);
            match self.columns(&sql).await?.as_deref() == Some(columns) {
                true => apart.push(span),
                false => _ = self.parameters.pop(),
            }
        }
        Ok(mentions.set_apart(apart))
    }

    /// The types of the result, unless the statement is refused.
    async fn columns(&mut self, sql: &str) -> Result<Option<Vec<Type>>, Failure> {
        let types = self.parse_text(sql, &self.declared_types()).await?.ok();
        Ok(types.map(|it| Vec::from_iter(it.into_iter().skip(self.parameters.len()))))
    }
}
