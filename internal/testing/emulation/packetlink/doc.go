// Package packetlink joins two network namespaces by a link that delays, drops
// and queues real IP packets of 1,500 bytes, so that the kernel's congestion
// control sees a long link. It needs Linux, root and the ip command.
package packetlink
