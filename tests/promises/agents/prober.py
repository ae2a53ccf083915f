"""Tries the rules of PostgreSQL transactions, and leaves things in its session that no other agent may find."""

from waypoint import SqlError, rebind, sleep, travel

db = rebind("till")

LEFTOVERS = (
    "select to_regclass('pg_temp.litter')::text as table, current_setting('work_mem') as memory"
)
ODD_VALUES = "select '[]'::jsonb as list, 19.90 as price, interval '1 month' as span"
AS_TEXT = "select concat_ws(' ', $1::jsonb, $2::numeric, $3::interval) as text"


def refusal(work, *args):
    try:
        with db.transaction():
            work(*args)
    except SqlError as error:
        return error.sqlstate
    except RuntimeError:
        return "RuntimeError"


def main(place):
    db.execute("select litter()::text")
    [odd] = db.query(ODD_VALUES)
    [left] = db.query(LEFTOVERS)
    travel(place)
    [back] = db.query(AS_TEXT, *odd.values())
    mistakes = [(sleep, 0), (db.execute, "commit"), (db.execute, "drop schema waypoint cascade")]
    return [*left.values(), back["text"], *(refusal(*it) for it in mistakes)]
