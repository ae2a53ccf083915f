//! Where a statement's text names its parameters.
//!
//! A `$1` in a literal or a comment counts too. That costs a question to the server, or makes a caller more careful.

use std::collections::BTreeMap;
use std::ops::Range;

const ARITHMETIC: [char; 5] = ['+', '-', '*', '/', '^'];
const BEFORE_A_SIGN: [&str; 6] = ["select", "when", "then", "else", "between", "and"];

pub struct Mentions<'a> {
    sql: &'a str,
    /// For each parameter, the bytes that name it.
    spans: Vec<Vec<Range<usize>>>,
}

impl<'a> Mentions<'a> {
    pub fn new(sql: &'a str, parameters: usize) -> Self {
        let mut spans = vec![Vec::new(); parameters];
        for (start, _) in sql.match_indices('$') {
            let end = start + 1 + sql[start + 1..].bytes().take_while(u8::is_ascii_digit).count();
            let index = sql[start + 1..end].parse::<usize>().ok().and_then(|it| it.checked_sub(1));
            if let Some(own) = index.and_then(|it| spans.get_mut(it)) {
                own.push(start..end);
            }
        }
        Mentions { sql, spans }
    }

    pub fn of(&self, index: usize) -> &[Range<usize>] {
        &self.spans[index]
    }

    /// The statement with a further parameter in the place of each of those mentions.
    pub fn set_apart<'s>(&self, spans: impl IntoIterator<Item = &'s Range<usize>>) -> String {
        let mut numbered = Vec::from_iter(spans.into_iter().zip(self.spans.len() + 1..));
        numbered.sort_by_key(|(span, _)| std::cmp::Reverse(span.start));
        let mut sql = self.sql.to_owned();
        for (span, number) in numbered {
            sql.replace_range(span.clone(), &format!("${number}"));
        }
        sql
    }

    /// Whether it stands beside an arithmetic operator, other than a sign.
    pub fn is_operand(&self, span: &Range<usize>) -> bool {
        let (before, after) =
            (self.sql[..span.start].trim_end(), self.sql[span.end..].trim_start());
        let is_signed = |rest: &str| {
            let word = rest.split_whitespace().next_back().unwrap_or_default();
            let word = word.rsplit('(').next().filter(|it| !it.is_empty()).unwrap_or(word);
            word.ends_with(['=', '(', ',', '<', '>', '['])
                || BEFORE_A_SIGN.iter().any(|it| it.eq_ignore_ascii_case(word))
        };
        let is_comment = after.starts_with("--") || after.starts_with("/*");
        before.strip_suffix(ARITHMETIC).is_some_and(|it| !is_signed(it) && !before.ends_with("*/"))
            || after.starts_with(ARITHMETIC) && !is_comment
    }

    /// Divides several parameters by the word before them, so that those of one column of many rows stay together. Or else in half.
    pub fn divide(&self, group: &[usize]) -> Vec<Vec<usize>> {
        let mut parts = BTreeMap::<_, Vec<usize>>::new();
        for index in group {
            let before = self.of(*index).first().map_or("", |it| self.sql[..it.start].trim_end());
            let word = before.rsplit(|it: char| it.is_whitespace() || it.is_ascii_digit()).next();
            parts.entry(word).or_default().push(*index);
        }
        match parts.len() {
            1 => group.chunks(group.len().div_ceil(2)).map(<[usize]>::to_vec).collect(),
            _ => parts.into_values().collect(),
        }
    }

    /// Those of `group` that are only ever operands of one another, as in `$1 * $2`.
    pub fn only_computed_together(&self, group: &[usize]) -> Vec<usize> {
        let mut all =
            Vec::from_iter(group.iter().flat_map(|it| self.of(*it).iter().map(|at| (at, *it))));
        all.sort_by_key(|(at, _)| at.start);
        let is_operator = |gap: &str| gap.trim().strip_prefix(ARITHMETIC) == Some("");
        let mut counts = vec![0; self.spans.len()];
        for chain in all.chunk_by(|a, b| is_operator(&self.sql[a.0.end..b.0.start])) {
            let [(first, _), .., (last, _)] = chain else { continue };
            let (before, after) =
                (self.sql[..first.start].trim_end(), self.sql[last.end..].trim_start());
            if !before.ends_with(ARITHMETIC)
                && !after.starts_with(ARITHMETIC)
                && !after.starts_with(':')
            {
                chain.iter().for_each(|(_, index)| counts[*index] += 1);
            }
        }
        Vec::from_iter(group.iter().copied().filter(|it| counts[*it] == self.of(*it).len()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_mention_is_set_apart() {
        let mentions = Mentions::new("select 'é$', $1 || $2, $1, $12, $0", 2);
        assert_eq!((mentions.of(0).len(), mentions.of(1).len()), (2, 1));
        assert_eq!(mentions.set_apart([&mentions.of(0)[1]]), "select 'é$', $1 || $2, $3, $12, $0");
    }

    #[test]
    fn a_sign_or_a_comment_makes_no_operand() {
        let mentions =
            Mentions::new("select a * $1, $1 - 1, -$1, (select -$1), /* a */ $1 -- b", 1);
        let operands = Vec::from_iter(mentions.of(0).iter().map(|it| mentions.is_operand(it)));
        assert_eq!(operands, [true, true, false, false, false]);
    }

    #[test]
    fn rows_are_divided_into_columns_and_then_in_half() {
        let mentions = Mentions::new("values (7, $1, to_jsonb($2)), (8, $3, to_jsonb($4))", 4);
        assert_eq!(mentions.divide(&[0, 1, 2, 3]), [[0, 2], [1, 3]]);
        assert_eq!(mentions.divide(&[1, 3]), [[1], [3]]);
    }

    #[test]
    fn only_a_whole_expression_is_computed_together() {
        for (sql, together) in [
            ("values ($1 * $2)", &[0, 1][..]),
            ("values ($1 * $2, $1)", &[1]),
            ("values ($1, $2)", &[]),
            ("values (total * $1 * $2)", &[]),
            ("values ($1 * $2::numeric)", &[]),
        ] {
            assert_eq!(Mentions::new(sql, 2).only_computed_together(&[0, 1]), together, "{sql}");
        }
    }
}
