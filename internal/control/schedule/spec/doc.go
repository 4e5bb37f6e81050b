// Package spec has what the scheduler is told, what it decides, and its settings.
package spec
