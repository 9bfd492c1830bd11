# The window of cuts held 2,048 copies of all cross-cell prefixes

**Found by** independent testing at a6f3282a.

**Symptom.** With 1,000 declared prefixes of 128 bytes, one idle feed took a node to over 2,180 MiB.

**Cause.** Each cut carries all declared keys, and the window was bounded only by cuts and positions.

**Fix.** The window holds at most 32 MiB of declared keys. The same case peaks at 823 MiB. Each cut still carries the keys on the network,
as do floor entries and pins in the root's log: removing them needs new formats, and was not attempted.

**Cost.** With that many prefixes the window has about 60 cuts, so older ones come from a root replica.

**Test.** `TestWindowBoundsCopiesOfDeclaredPrefixes`.
