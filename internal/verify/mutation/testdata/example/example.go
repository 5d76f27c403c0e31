package example

func getMaximum(a, b int) int { return max(a, b) }
