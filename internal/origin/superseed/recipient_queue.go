package superseed

import "container/heap"

// queueEntry is a recipient's state in one recipientQueue.
type queueEntry struct {
	isQueued bool
	index    int
	key      float64
}

// recipientQueue is a min-heap of recipients by key, then by order of arrival.
type recipientQueue struct {
	reason     GrantReason
	recipients []*recipient
}

// peek returns the first recipient, or nil.
func (q *recipientQueue) peek() *recipient {
	if len(q.recipients) == 0 {
		return nil
	}
	return q.recipients[0]
}

// updateEntry inserts, moves or removes r.
func (q *recipientQueue) updateEntry(r *recipient, isQueued bool, key float64) {
	entry := &r.entries[q.reason]
	wasQueued := entry.isQueued
	entry.isQueued, entry.key = isQueued, key
	switch {
	case isQueued && wasQueued:
		heap.Fix(q, entry.index)
	case isQueued:
		heap.Push(q, r)
	case wasQueued:
		heap.Remove(q, entry.index)
	}
}

func (q *recipientQueue) Len() int { return len(q.recipients) }

func (q *recipientQueue) Less(i, j int) bool {
	left, right := q.recipients[i], q.recipients[j]
	leftKey, rightKey := left.entries[q.reason].key, right.entries[q.reason].key
	return leftKey < rightKey || leftKey == rightKey && left.arrivalOrder < right.arrivalOrder
}

func (q *recipientQueue) Swap(i, j int) {
	q.recipients[i], q.recipients[j] = q.recipients[j], q.recipients[i]
	q.recipients[i].entries[q.reason].index = i
	q.recipients[j].entries[q.reason].index = j
}

func (q *recipientQueue) Push(element any) {
	r, _ := element.(*recipient)
	r.entries[q.reason].index = len(q.recipients)
	q.recipients = append(q.recipients, r)
}

func (q *recipientQueue) Pop() any {
	last := q.recipients[len(q.recipients)-1]
	q.recipients = q.recipients[:len(q.recipients)-1]
	return last
}
