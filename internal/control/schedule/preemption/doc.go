// Package preemption decides which running jobs give up their slots or their unstarted steps, and which pilots are given back.
package preemption
