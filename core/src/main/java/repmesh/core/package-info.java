/**
 * The rules, as docs/protocol.md states them. They touch no thread, socket, file, clock or unseeded
 * randomness. This package only joins the others up.
 */
package repmesh.core;
