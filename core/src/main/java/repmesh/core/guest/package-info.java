/** Decides which key has a guest's place, by a poll of the seats. Membership keeps the result. */
package repmesh.core.guest;
