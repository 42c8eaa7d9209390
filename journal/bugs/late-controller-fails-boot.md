+++
status = "fixed"
+++

# A power controller that started late failed the mount for good

## How it showed

A second reader made the agent's `status` fail for a moment, as when the controllers' network starts last after a power cut. The mount was refused, and a line in fstab is tried only once.

## The fix

With `timeout=0`, which the documented line has, the node logs the refusal and asks again every 3 s. Any other mount is still refused at once, since a wrong address looks the same.
An agent that is missing, cuts no power or looks at another machine is always refused.

## The test

[`late-controller-fails-boot`](../../tests/bugs/stuck/late-controller-fails-boot.py).
