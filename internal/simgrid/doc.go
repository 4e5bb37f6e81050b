// Package simgrid has the tests that run the real servers, pilots and clients in one process, in virtual time. See README.md.
package simgrid
