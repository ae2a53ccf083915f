import hashlib
import json


def seal(entry):
    return hashlib.sha256(json.dumps(entry, sort_keys=True).encode()).hexdigest()[:16]


def first_break(chain):
    for index, (entry, following) in enumerate(zip(chain, chain[1:])):
        if following["previous"] != seal(entry):
            return index


chain = [{"previous": None}]
for amount in (5, -2.5, 10**20, "é"):
    chain.append({"previous": seal(chain[-1]), "amount": amount})
copy = json.loads(json.dumps(chain))
print(chain[-1], first_break(copy))
copy[1]["amount"] = 5.0
print(first_break(copy))
