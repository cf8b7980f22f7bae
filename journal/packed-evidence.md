# Evidence packed in memory

## The quota

A second token bucket in each header bounds what one seat can make others hold. See `Quota`.
