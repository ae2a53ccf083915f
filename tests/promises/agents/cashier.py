"""Takes a ticket from a PostgreSQL database at each stop. Some of its transactions are rolled back."""

from waypoint import rebind, travel

db = rebind("till")

TAKE = "update tills set ticket = ticket + 1 where till = $1 returning ticket"
RECORD = "insert into sales values ($1, $2, $3)"
BOTH = f"with t as ({TAKE}) insert into sales select $1, ticket, $2 from t returning ticket"


def main(name, stops):
    sales = []
    for place, till, how in stops:
        travel(place)
        if how == "alone":
            sales.append([till, db.query(BOTH, till, name)[0]["ticket"], name])
            print(how)
            continue
        try:
            with db.transaction("read committed" if how == "undone" else how):
                print(how)
                [row] = db.query(TAKE, till)
                db.execute(RECORD, till, row["ticket"], name)
                if how == "undone":
                    raise KeyError
                sales.append([till, row["ticket"], name])
        except KeyError:
            pass
    return sales
