# The real night, with cheaper hops and visits

## The question

What limits the real night on 32 idle cores, when its tables do not fit in memory? Our own machine is too busy to say. One borrowed machine is enough.
