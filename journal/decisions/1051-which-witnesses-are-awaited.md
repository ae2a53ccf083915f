# 1051. Which witnesses are awaited, and who is called

## The problem

[Decision 850](850-a-milestone-from-each-leader.md) has a node refuse a stranger's map while another node that it knows is in service. Two such nodes waited for each other ([DK5](../bugs/DK5-two-members-waited-for-each-others-word.md)), and some were never offered a map at all ([DK1](../bugs/DK1-a-member-that-was-nobodys-neighbour-never-rejoined.md)).

## Witnesses

The plain rule is to wait for no witness that has shown a map as old as one's own. That would bring KN1 back: when a whole cluster is put back, every witness shows an old map, until the metadata group has elected a leader and committed its milestone.

A true map has been committed by a quorum of the old metadata group. So if the nodes with old maps are such a quorum, either the map is foreign, or one of them has a bad disk. That one is still recovering, and lacks the answer of a peer that has left.
So only a replica in that position believes the stranger, and it then tells the others as a witness. If all its peers are alive, the group will answer.

Witnesses are asked only from the second offer on. A group whose machines start together has met by then, and a node that was merely away has had the map from a neighbour.

## Calls

| option | verdict |
|---|---|
| The coordinator sends the map to every member in turn. | With 600 nodes a turn takes half an hour, and it never ends. |
| It calls those that it has not heard from. | One that it has heard from may lose its disk later. |
| **It calls the members that are older than the metadata group's living replicas.** | Chosen. A node knows all that were added before it, and already polls them. Most clusters have no such member. |
