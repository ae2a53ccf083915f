//! Where a statement's text names its parameters.
//!
//! A `$1` in a literal or a comment counts too. That costs a question to the server, or makes a caller more careful.

use std::collections::BTreeMap;
use std::ops::Range;

const ARITHMETIC: [char; 5] = ['+', '-', '*', '/', '^'];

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

    /// The statement with one more parameter, which takes the place of that mention.
    pub fn set_apart(&self, span: &Range<usize>) -> String {
        format!("{}${}{}", &self.sql[..span.start], self.spans.len() + 1, &self.sql[span.end..])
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
        assert_eq!(mentions.set_apart(&mentions.of(0)[1]), "select 'é$', $1 || $2, $3, $12, $0");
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
