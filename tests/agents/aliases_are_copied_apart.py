import copy
import pickle

from waypoint import spawn, travel


class Tally:
    def __init__(self):
        self.count, self.itself = 0, self


class CopiesItself(Tally):
    def __deepcopy__(self, memo):
        assert type(memo) is dict and dict(memo) == memo
        if id(self) in memo:
            return memo[id(self)]
        new = memo[id(self)] = CopiesItself()
        vars(new).update(copy.deepcopy(vars(self), memo))
        assert memo.copy()[id(self)] is new
        return new


TALLIES = [Tally(), CopiesItself()]


def count(index, number):
    TALLIES[index].count = number
    return TALLIES[index]


def main():
    for index, own in enumerate(TALLIES):
        two, three = [spawn(count, index, number).join() for number in (2, 3)]
        for clone in (copy.deepcopy, lambda it: pickle.loads(pickle.dumps(it))):
            for tallies in ([two, three, own, two], [own, three, two, own]):
                copies = clone(tallies)
                print([it.count for it in copies], copies[0] is copies[3], all(it.itself is it for it in copies))
            travel("depot-1")
        shared = copy.deepcopy([two], {id(own): two})[0]  # An alias has the id of its original.
        print(shared.count, shared is two, hash(two) == hash(own))
        two.next, three.next, own.next = three, own, two
        ring = copy.deepcopy(two)
        print(ring.count, ring.next.count, ring.next.next.count, ring.next.next.next is ring, ring.next.itself is ring.next)
