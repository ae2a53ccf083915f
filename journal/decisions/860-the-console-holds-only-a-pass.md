# 860. The console holds only a pass (KN34)

On loopback the console speaks plain HTTP. A tester (a model) stopped a node, listened on its port, and got the operator's token from an open tab. Such a listener also owns the page's origin, so after a reload it can read all that the page has stored.

A session's pass now dies with its node's process. The node keeps only the token's hash for it, so no route can give the token back, and revocation and expiry are judged as for the token.
A pass opens a list of routes and not its token's: otherwise `PUT /v1/tokens/…` would turn one into a token.

That broke **Carry on at**, which took the token to another node just when the first was down. Only the last option was built.

| option | |
|---|---|
| Sign in again at the other node | It is safe, but asks for a terminal in the middle of an outage. |
| Put passes for several nodes in the link | The page may contact only its own node, so it could not redeem them, and they would stay good in the history. |
| Have the node ask its peers for passes | It needs a new message between nodes. |
| A code over the token's hash, keyed with something in the map | Backups and removed machines have the map, and could then sign anybody in. |
| **The node signs an onward pass for each other node, with its own key** | The receiver checks the certificate, and that the signer has not been removed. Nothing new is stored or sent between nodes. |

An onward pass outlives its signer, so the page keeps it in a variable, and sends it nowhere but to its target. It works once, for an hour, and only if it is younger than the target's process.
That compares two nodes' clocks. If the signer's is behind, a pass for a node that has just started is refused. If it is ahead, one may survive a restart within that difference. On loopback, where a port can be taken, there is one clock.

Tabs used to hand the token to whichever asked, and the first answer won. Waiting for all answers would need a timeout. So each tab holds a Web Lock that is named after its session, and a new tab lists those.

A typed pass was at first redeemed like one in an address. A test showed that this changed what a link did afterwards, so it is kept as it is, and ends after its ten minutes.

**Cost.** A restart of the console's node signs its tabs out. A visible page asks for up to 16 signatures every 15 s.
