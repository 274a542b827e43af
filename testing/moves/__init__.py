"""Real servers that move between hosts, a client that checks them, and faults at each step of a move."""
