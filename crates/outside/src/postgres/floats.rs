//! Keeping the digits of a long float.
//!
//! **A float is a `float8`, but where the statement stores or casts the parameter itself as a `numeric`, it keeps all its digits.**
//! The server's own cast would keep 15. Nothing that computes with a float, compares it or passes it on ever sees another type.
//!
//! The server's parser shows which uses those are. It infers `numeric` for them, and it also accepts `money` there. That type can be
//! stored or cast as a `numeric`, but cannot be compared with one, added to it or passed for it. It can only be multiplied and divided.
//!
//! A float from JSON can have digits that no `float8` has. It keeps those too where it is only converted, as by `to_jsonb`.

use std::borrow::Cow;
use std::collections::VecDeque;
use std::ops::Range;

use tokio_postgres::types::Type;

use super::inference::{Inference, OPAQUE, Parse, TRIES_MAX, is_for_any_type};
use super::mentions::Mentions;
use super::parameters::is_numeric;
use super::server::Failure;
use super::statement::PARAMETERS_MAX;

/// The types to declare for a float, and for a list of them.
type StandIn = [Type; 2];
const OPEN: StandIn = [Type::UNKNOWN, Type::UNKNOWN];
const MONEY: StandIn = [Type::MONEY, Type::MONEY_ARRAY];
const OPAQUES: StandIn = [OPAQUE, Type::PG_LSN_ARRAY];

#[derive(Clone, Copy)]
struct Use<'m> {
    float: usize,
    span: &'m Range<usize>,
    /// Whether the server has inferred a type for it. That proves that it is not in a literal or a comment.
    is_real: bool,
}

/// The statement with other types for some uses.
struct Variant<'m> {
    types: Vec<Type>,
    /// The uses that name the further parameters.
    copies: Vec<Use<'m>>,
}

impl<'m> Variant<'m> {
    /// Returns the index of the parameter that the use now names.
    fn set(&mut self, it: Use<'m>, to: Type, needs_copy: bool) -> usize {
        if !needs_copy {
            self.types[it.float] = to;
            return it.float;
        }
        self.copies.push(it);
        self.types.push(to);
        self.types.len() - 1
    }

    fn sql(&self, mentions: &Mentions) -> String {
        mentions.set_apart(self.copies.iter().map(|it| it.span))
    }
}

impl<'p> Inference<'_, 'p> {
    /// Gives a type to each float that is to keep its digits, and returns the statement to run.
    pub async fn find_numerics(mut self) -> Result<Cow<'p, str>, Failure> {
        let floats = self.those(|it| it.exact_type().is_some());
        if floats.is_empty() {
            return Ok(Cow::Borrowed(self.sql));
        }
        let mentions = Mentions::new(self.sql, self.parameters.len());
        let mut uses = Vec::from_iter(floats.into_iter().flat_map(|float| {
            let spans = mentions.of(float).iter().filter(|it| !mentions.is_factor(it));
            spans.map(move |span| Use { float, span, is_real: false })
        }));
        let is_shared = |it: &Use| mentions.of(it.float).len() > 1;
        if self.parameters.len() + uses.iter().filter(|it| is_shared(it)).count() > PARAMETERS_MAX {
            uses.retain(|it| !is_shared(it));
        }
        uses.sort_by_key(|it| it.span.start);
        // The largest groups come first, in case the tries run out.
        let (mut exact, mut groups) = (Vec::new(), VecDeque::from([uses]));
        while let Some(group) = groups.pop_front()
            && !group.is_empty()
            && self.tries < TRIES_MAX
        {
            if !self.settle(&mentions, &mut exact, &group).await? && group.len() > 1 {
                groups.extend(mentions.divide(&group, |it| it.span.start));
            }
        }
        let variant = self.variant(&mentions, &exact);
        let copies =
            Vec::from_iter(variant.copies.iter().map(|it| self.parameters[it.float].clone()));
        self.parameters.extend(copies);
        for (parameter, chosen) in self.parameters.iter_mut().zip(&variant.types) {
            if parameter.exact_type().as_ref() == Some(chosen) {
                parameter.chosen_type = Some(chosen.clone());
            }
        }
        Ok(Cow::Owned(variant.sql(&mentions)))
    }

    /// Adds to `exact` those of the group that belong there. Returns whether one answer has done for the whole group.
    async fn settle<'m>(
        &mut self,
        mentions: &Mentions<'_>,
        exact: &mut Vec<Use<'m>>,
        group: &[Use<'m>],
    ) -> Result<bool, Failure> {
        match self.parse_uses(mentions, group, OPEN).await? {
            Ok(types) => {
                let numerics = group.iter().zip(&types).filter(|(_, of)| is_numeric(of));
                let found = Vec::from_iter(numerics.map(|(it, _)| Use { is_real: true, ..*it }));
                if !found.is_empty() && self.parse_uses(mentions, &found, MONEY).await?.is_err() {
                    return Ok(false);
                }
                exact.extend(found);
            }
            Err(refusal) if is_for_any_type(&refusal) => {
                let Ok(types) = self.parse_uses(mentions, group, OPAQUES).await? else {
                    return Ok(false);
                };
                if types[group.len()..].iter().any(|column| OPAQUES.contains(column)) {
                    return Ok(false);
                }
                let has_more = |it: &&Use| self.parameters[it.float].has_more_digits_than_a_float();
                exact.extend(group.iter().filter(has_more));
            }
            Err(_) => return Ok(false),
        }
        Ok(true)
    }

    /// A parameter needs no copies if all its uses are exact.
    fn variant<'m>(&self, mentions: &Mentions, exact: &[Use<'m>]) -> Variant<'m> {
        let mut variant = Variant { types: self.declared_types(), copies: Vec::new() };
        let mut counts = vec![0; self.parameters.len()];
        exact.iter().for_each(|it| counts[it.float] += 1);
        for it in exact {
            let needs_copy = counts[it.float] < mentions.of(it.float).len();
            if let Some(to) = self.parameters[it.float].exact_type()
                && (it.is_real || !needs_copy)
            {
                variant.set(*it, to, needs_copy);
            }
        }
        variant
    }

    /// The types that the group's uses get if each is declared as `to`, and then those of the result's columns.
    async fn parse_uses(
        &mut self,
        mentions: &Mentions<'_>,
        group: &[Use<'_>],
        to: StandIn,
    ) -> Result<Parse, Failure> {
        let mut variant = self.variant(mentions, &[]);
        let indexes = Vec::from_iter(group.iter().map(|it| {
            let is_list = self.parameters[it.float].declared_type() == Type::FLOAT8_ARRAY;
            variant.set(*it, to[usize::from(is_list)].clone(), mentions.of(it.float).len() > 1)
        }));
        let parse = self.parse_text(&variant.sql(mentions), &variant.types).await?;
        Ok(parse.map(|types| {
            let columns = &types[variant.types.len()..];
            indexes.iter().map(|it| &types[*it]).chain(columns).cloned().collect()
        }))
    }
}
