+++
status = "fixed"
+++

# A resumed removal deleted what a group had barred its user from

## How it showed

A model, as a tester of 0.7.0, found it. A list gave one group less than others. The machine that resumed did not have the user in that group, and deleted the files.

## The cause

Root cannot trust a record's groups, so it drops those that it cannot confirm. It took fewer groups to mean fewer rights.

## The fix

A worker that lacks one of its record's groups leaves every folder of another owner that has that group, or a list. Refusing the whole removal would be simpler, but some schedulers give each job a group of its own, and no such job's removal could be resumed.

The first try judged by the list's length, which `rustix` cuts to the buffer's, and so never saw a list.

## The cost

Nothing in a task.

## The test

`resumed-removal-sheds-barring-group`.

A second model attacked the fix with a group that the mode alone bars, and the files stayed.
