from waypoint import me, receive, send, spawn, travel


class Node:
    pass


class Edge:
    def __init__(self, node):
        self.node = node

    def __hash__(self):
        return hash(self.node)

    def __eq__(self, other):
        return self.node is other.node


ASKED, UNASKED = Node(), Node()
NAMES = {id(ASKED): "asked at the top level"}


def echo(parent, node, expected):
    send(parent, (node, {Edge(node): "found", Edge(UNASKED): "shared"}, id(node) == expected))


def main():
    node, buffer = Node(), bytearray(b"abc")
    view = memoryview(buffer)
    before = [id(node), id(UNASKED), hash(node), id(buffer)]
    travel("depot-1")
    view[0] = 65
    print(before == [id(node), id(UNASKED), hash(node), id(buffer)], NAMES[id(ASKED)], buffer)
    spawn(echo, me(), node, id(node))
    twin, table, child_kept_id = receive()
    travel("depot-2")
    print(child_kept_id, hash(twin) == hash(node), table[Edge(twin)], table[Edge(UNASKED)], Edge(node) in table)
    print(len({id(each) for each in (node, twin, buffer, view, ASKED, UNASKED, Node())}))
