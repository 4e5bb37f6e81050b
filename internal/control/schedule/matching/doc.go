// Package matching decides which job a free slot gets (order.go, matcher.go), how much of it (cut.go),
// and which machines a job that cannot save keeps off (risk.go).
package matching
