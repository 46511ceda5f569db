# Stalls

## The link's estimate

[It stayed low](bugs/link-rate-stays-low.md) between hosts that pause.
