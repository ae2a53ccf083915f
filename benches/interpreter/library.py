from collections import Counter, defaultdict, deque
from dataclasses import dataclass


@dataclass
class Order:
    customer: str
    amount: int


def work():
    groups, counts, recent = defaultdict(list), Counter(), deque(maxlen=10)
    for i in range(400_000):
        order = Order(f"c{i % 500}", amount=i % 90)
        groups[order.customer].append(order.amount)
        counts[order.amount] += 1
        recent.append(order)
    return len(groups), counts.most_common(1), recent[0]


print(work())
