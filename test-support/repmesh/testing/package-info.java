/** What the tests of every module share. It is compiled with each module's tests. */
package repmesh.testing;
