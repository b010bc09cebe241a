// Package packetlink delays, drops and queues real IP packets, so that the kernel's
// TCP sees the link. A Link joins two network namespaces with packets of 1,500 bytes,
// and an Interceptor impairs a machine's own traffic. Both need Linux, root and iproute2.
package packetlink
