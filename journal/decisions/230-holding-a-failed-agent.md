# Holding a failed agent

## The problem

In a trial of 100,000 agents, 40 failed on bad dates, which left 414 units unbooked. Launching them again with corrected code booked 623 units twice.
A failure was final, although the place still had the agent's state from just before it.

## Who knows that an agent is held

| option | what it needs |
|---|---|
| A new kind of wait at the agent's place, and a notice to the home | A retry must reach every place, and the two records can disagree. Cancellation, fencing, loss recovery and parking each need a new case. |
| **A wait for the home, like `receive`** | One more thing to await. The home already has the waiter's address, answers it exactly once, and hands it over when it retires. |

We built only the second. The machine keeps the wakeup of the step that failed, as it does when it waits for credit. A hold costs one letter to the home, and a retry one letter back.
An agent that is never held pays two bytes for each hop.

The home indexes held launches by cause and id. That gives a count and an example of each cause without reading any other launch.

## Cancelling a held agent

The obvious rule is to run the failed step again, with its failure now final. But that step never reaches a wait, so `Cancelled` is never raised. An `except Cancelled` that undoes
earlier work would not run, and half of a step that the owner saw dropped would commit. So `Cancelled` is raised at the last wait. The price: if that wait was a call, the program never sees its answer.

The image cannot always stay as it is. If the last wait was the departure of an inner agent, that image still has the inner agent's frames, and they would get the caller's `Cancelled`.
The image is therefore saved again without them.

## Repeats

A retry of an agent that fails again changes nothing, so repeats look harmless. They are not once a retry can change budgets or code, and a client whose answer is lost would be told that nothing was held.
So each hold has a number, which the retry names, and each request has a random number, for which the home keeps a count.

## Results

A held launch is not in its home's list of outcomes, which only grows. It is listed after that list, and a reader skips any later line for the same id.
A launch that is retried between the count and the listing would be in neither, and `--wait --check` would pass without it. The home therefore counts the holds that have ended, and the reader begins again if that has changed.

## Skipping time in tests

| option | |
|---|---|
| Jump the clocks of running nodes | Every failure detector and request sees a pause of hours, and not at the same moment. |
| A command that moves a place's clock | A replicated way to end sleeps early, in every cluster. |
| **Restart the nodes with their clocks ahead** | To the cluster this is an outage that lasted so long, which it handles already. It takes six lines in the server. |
