+++
status = "open"
class = "hangs"
issue = "**Shared `flock`s on a directory exclude each other between nodes**. Lock a file instead."
scripts = ["shared-directory-locks-exclude"]
+++

# Shared `flock`s on a directory exclude each other between nodes

## How it shows

A model, as a tester of 0.7.0, found it.

Two nodes take a shared `flock` on a directory, and the second waits for as long as the first holds it.
Right: both get it (P30). The manual admits this, and the known issues lack it. It takes plain use. With CONTROL=1 both are on one node.

## The cause

It has not been traced.

## What was tried

Nothing yet.

## The test

[`shared-directory-locks-exclude`](../../tests/bugs/stuck/shared-directory-locks-exclude.py) is expected to fail.
