"""The state and the visits, which CPython and the agent both run."""


def record(number):
    return {
        "id": number,
        "count": number % 97,
        "weight": number * 0.25,
        "status": "open",
        "sku": "sku-" + str(number),
        "note": "seen at depot number " + str(1000000 + number),
    }


def make(count):
    return [record(number) for number in range(count)]


def touch_a_few(records, hop):
    for offset in range(3):
        records[(hop * 7919 + offset * 31) % len(records)]["count"] += 1
    records[hop * 13 % len(records)] = record(hop)


def read_everything(records, hop):
    total = 0
    for each in records:
        total += each["count"] + len(each["note"])
    return total


def touch_nothing(records, hop):
    pass


VISITS = {visit.__name__: visit for visit in [touch_nothing, touch_a_few, read_everything]}
