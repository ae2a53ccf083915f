"""What becomes of a value between the client and a node."""

import copy
import json
import pickle
import statistics

import pytest
from waypoint.client.values import dump, parse

ROW = b'{"amount":1234567890123.4567,"prices":[19.90,1E3,0.1,-0.00],"qty":1}'


@pytest.mark.parametrize("carry", [copy.deepcopy, lambda it: pickle.loads(pickle.dumps(it))])
def test_changing_one_field_leaves_the_digits_of_the_others(carry):
    row = carry(parse(ROW))
    row["qty"] += 1
    assert dump(row) == ROW.replace(b":1}", b":2}")


def test_digits_last_at_any_depth():
    text = b"[" * 998 + b"19.90" + b"]" * 998
    assert dump(parse(text)) == text


def test_a_float_with_digits_behaves_as_any_other():
    row, plain = parse(ROW), json.loads(ROW)
    assert (row, repr(row), json.dumps(row)) == (plain, repr(plain), json.dumps(plain))
    assert dump(row["prices"][0] * 1) == b"19.9"


def test_keys_that_are_written_alike_become_one():
    value = [{7: "old", "x": {None: 1, "null": 2}, "7": "new"}]
    assert dump(value) == b'[{"7":"new","x":{"null":2}}]'


def test_a_mean_of_floats_with_digits_is_written_as_any_other():
    assert dump(statistics.mean(parse(b"[19.50,20.50]"))) == b"20.0"


def test_a_number_that_no_float_holds_is_written_back_as_it_was():
    assert dump(parse(b"[1E-400]")) == b"[1E-400]"


def test_a_text_that_is_cut_short_is_refused_after_a_deep_value():
    with pytest.raises(ValueError, match="Unterminated"):
        parse(b"[" * 100_000 + b"]" * 99_999 + b',["key","5]]')
