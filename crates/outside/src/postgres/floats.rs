//! Keeping the digits of a long float.
//!
//! The server rounds a `float8` to 15 digits on its way to a `numeric`. So **a use of a longer float is a `numeric` if the server
//! infers one for it**, unless a column of the result would get another type. No other use or parameter changes its type, and
//! whatever the server has not shown stays a `float8`. The server infers a type from the first use alone, so each use is asked
//! about as a parameter of its own.
//!
//! A float from JSON can have digits that no `float8` has. It is also a `numeric` where it is only converted, as by `to_jsonb`.

use std::borrow::Cow;
use std::collections::VecDeque;
use std::ops::Range;

use tokio_postgres::types::Type;

use super::inference::{Inference, OPAQUE, Parse, TRIES_MAX, is_for_any_type};
use super::mentions::Mentions;
use super::parameters::is_numeric;
use super::server::Failure;
use super::statement::PARAMETERS_MAX;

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
            mentions.of(float).iter().map(move |span| Use { float, span, is_real: false })
        }));
        let is_shared = |it: &Use| mentions.of(it.float).len() > 1;
        if self.parameters.len() + uses.iter().filter(|it| is_shared(it)).count() > PARAMETERS_MAX {
            uses.retain(|it| !is_shared(it));
        }
        uses.sort_by_key(|it| it.span.start);
        // The largest groups come first, in case the tries run out.
        let (mut exact, mut groups) = (Vec::new(), VecDeque::from([uses]));
        while let Some(group) = groups.pop_front().filter(|_| self.tries < TRIES_MAX) {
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
        let mut found = group.to_vec();
        match self.parse_uses(mentions, exact, group, Type::UNKNOWN).await? {
            Ok(types) => {
                let numerics = group.iter().zip(&types).filter(|(_, of)| is_numeric(of));
                found = Vec::from_iter(numerics.map(|(it, _)| Use { is_real: true, ..*it }));
            }
            Err(refusal)
                if is_for_any_type(&refusal)
                    && self.parse_uses(mentions, exact, group, OPAQUE).await?.is_ok() =>
            {
                found.retain(|it| self.parameters[it.float].has_more_digits_than_a_float());
            }
            Err(_) => return Ok(false),
        }
        if found.is_empty() {
            return Ok(true);
        }
        let more = [&exact[..], &found].concat();
        let before = self.columns(mentions, &[]).await?;
        let is_alike = before.is_some() && before == self.columns(mentions, &more).await?;
        if is_alike {
            *exact = more;
        }
        Ok(is_alike)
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

    /// The types that the group's uses get if each is declared as `to`.
    async fn parse_uses<'m>(
        &mut self,
        mentions: &Mentions<'_>,
        exact: &[Use<'m>],
        group: &[Use<'m>],
        to: Type,
    ) -> Result<Parse, Failure> {
        let mut variant = self.variant(mentions, exact);
        let indexes = Vec::from_iter(
            group.iter().map(|it| variant.set(*it, to.clone(), mentions.of(it.float).len() > 1)),
        );
        let parse = self.parse_text(&variant.sql(mentions), &variant.types).await?;
        Ok(parse.map(|types| Vec::from_iter(indexes.iter().map(|it| types[*it].clone()))))
    }

    /// The types of the result, unless the statement is refused.
    async fn columns(
        &mut self,
        mentions: &Mentions<'_>,
        exact: &[Use<'_>],
    ) -> Result<Option<Vec<Type>>, Failure> {
        let variant = self.variant(mentions, exact);
        let types = self.parse_text(&variant.sql(mentions), &variant.types).await?.ok();
        Ok(types.map(|it| Vec::from_iter(it.into_iter().skip(variant.types.len()))))
    }
}
