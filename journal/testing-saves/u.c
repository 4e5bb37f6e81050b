#define main oldmain
#include "t.c"
#undef main
#include <x86intrin.h>
#include <sys/file.h>
#include <sys/eventfd.h>
#include <sys/sendfile.h>
#include <sys/un.h>
#include <setjmp.h>
#include <ucontext.h>
#include <dirent.h>
#include <sys/prctl.h>
void work(double s){double b=clk(3);while(clk(3)-b<s){for(volatile int i=0;i<2000000;i++);nap(.03);}}
void *tsc(void*a){sigset_t m;sigfillset(&m);pthread_sigmask(SIG_BLOCK,&m,0);double b=now();while(now()-b<6){__rdtsc();nap(.001);}return 0;}
sigjmp_buf jb; void segv(int s){siglongjmp(jb,1);}
pthread_mutex_t *mx; void *lk(void*a){pthread_mutex_lock(mx);nap(3);pthread_mutex_unlock(mx);return 0;}
void inh(int s){nap(7);stack_t o;sigaltstack(0,&o);printf("alt %d\n",o.ss_flags);}
void th(union sigval v){fired++;}
void *ex(void*a){nap(4);execl("/bin/sh","sh","-c","sleep 4; echo $$ execd",0);}
void *brief(void*a){work(.5);return 0;}
int main(int c,char**v){pthread_t t[20];double b=now();int s;
 if(IS("tscrace")){signal(SIGSEGV,segv);pthread_create(t,0,tsc,0);while(now()-b<6){if(!sigsetjmp(jb,1))*(volatile int*)8=1;nap(.001);}pthread_join(t[0],0);puts("ok");}
 if(IS("tscmask")){sigset_t m;sigfillset(&m);sigprocmask(SIG_BLOCK,&m,0);__rdtsc();sigprocmask(0,0,&m);printf("%d\n",sigismember(&m,SIGSEGV));}
 if(IS("tscspeed")){for(int i=0;i<300000;i++)__rdtsc();printf("%s\n",now()-b<1?"quick":"slow");fprintf(stderr,"%.1f\n",now()-b);}
 if(IS("robust")){mx=mmap(0,4096,3,MAP_SHARED|MAP_ANONYMOUS,-1,0);pthread_mutexattr_t a;pthread_mutexattr_init(&a);pthread_mutexattr_setpshared(&a,1);pthread_mutexattr_setrobust(&a,1);pthread_mutexattr_setprotocol(&a,PTHREAD_PRIO_INHERIT);pthread_mutex_init(mx,&a);if(!fork()){lk(0);pthread_mutex_lock(mx);nap(5);_exit(0);}nap(1);lk(0);nap(1);printf("%d\n",pthread_mutex_lock(mx));}
 if(IS("altstack")){stack_t k={malloc(1<<20),0,1<<20};sigaltstack(&k,0);struct sigaction a={.sa_handler=inh,.sa_flags=SA_ONSTACK};sigaction(SIGUSR1,&a,0);raise(SIGUSR1);}
 if(IS("queued")){sigset_t m;sigfillset(&m);sigprocmask(SIG_BLOCK,&m,0);for(int i=0;i<5;i++)sigqueue(getpid(),SIGRTMIN+i%2,(union sigval){i});raise(SIGUSR2);kill(getpid(),SIGTERM);kill(getpid(),SIGCONT);alarm(1);int p[2];pipe(p);close(p[0]);write(p[1],"",1);if(!fork())_exit(9);nap(8);siginfo_t i;struct timespec z={0};while(sigtimedwait(&m,&i,&z)>0)printf("%d/%d/%d ",i.si_signo,i.si_code,i.si_status);}
 if(IS("sigevthread")){timer_t k;struct sigevent e={.sigev_notify=SIGEV_THREAD,.sigev_notify_function=th};timer_create(0,&e,&k);struct itimerspec s={{2,0},{2,0}};timer_settime(k,0,&s,0);nap(9);printf("%d\n",fired);}
 if(IS("prof")){signal(SIGPROF,on);signal(SIGVTALRM,on);struct itimerval s={{0},{1,0}};setitimer(2,&s,0);while(!fired&&clk(2)<3)work(.01);printf("%.0f\n",clk(2));}
 if(IS("proctimer")){signal(SIGALRM,on);timer_t k;timer_create(2,0,&k);work(.5);struct itimerspec s={{0},{1,0}};timer_settime(k,TIMER_ABSTIME,&s,0);while(!fired&&clk(2)<3)work(.01);printf("%.0f\n",clk(2));}
 if(IS("absrearm")){signal(SIGALRM,on);timer_t k;timer_create(1,0,&k);nap(4);struct itimerspec s={{0},{(long)now()+4,0}};timer_settime(k,TIMER_ABSTIME,&s,0);pause();printf("%d\n",now()>=s.it_value.tv_sec&&now()<s.it_value.tv_sec+1);}
 if(IS("threadexec")){pthread_create(t,0,ex,0);pause();}
 if(IS("cpuexec")){if(c==2){work(1);execl("./u","u","cpuexec","2",0);}nap(3);printf("%.0f\n",clk(2));}
 if(IS("threadcpu")){for(int i=0;i<2;i++){pthread_create(t,0,brief,0);pthread_join(t[0],0);}printf("%.0f\n",clk(2));if(!fork()){printf("child %.0f\n",clk(2));}else wait(0);}
 if(IS("splice")){int f=open("f",O_RDWR|O_CREAT,0600),p[2];ftruncate(f,6<<20);pipe(p);if(!fork()){close(p[1]);char m[65536];long n=0,r;while((r=read(p[0],m,65536))>0)n+=r,nap(.08);printf("%ld\n",n);exit(0);}long n=0;while(n<6<<20)n+=sendfile(p[1],f,0,6<<20);close(p[1]);wait(0);}
 if(IS("mremap")){char*p=mmap(0,1<<20,3,MAP_PRIVATE|MAP_ANONYMOUS,-1,0),*q=mmap(0,1<<20,3,MAP_SHARED|MAP_ANONYMOUS,-1,0);long n=1<<20,x=0;p[1]=3;q[2]=4;mprotect(q,4096,0);if(!fork()){for(int i=0;i<16;i++){nap(.5);char*r=mremap(p,n,n+(1<<20),MREMAP_MAYMOVE);if(r==MAP_FAILED){perror("mremap");exit(1);}p=r;p[n]=i;n+=1<<20;}for(long i=0;i<n;i++)x+=p[i];mprotect(q,4096,3);printf("%ld %d\n",x,q[2]);exit(0);}wait(&s);printf("%d\n",s);}
 if(IS("grow")){int f=open("x",O_RDWR|O_CREAT,0600);ftruncate(f,1<<20);pwrite(f,"z",1,900000);char*p=mmap(0,4096,3,MAP_SHARED,f,0);close(f);unlink("x");nap(7);p=mremap(p,4096,1<<20,MREMAP_MAYMOVE);printf("%d\n",p[900000]);}
 if(IS("dontneed")){int f=open("x",O_RDWR|O_CREAT,0600);pwrite(f,"abc",3,0);char*p=mmap(0,4096,3,MAP_PRIVATE,f,0);p[0]='z';nap(7);madvise(p,4096,MADV_DONTNEED);printf("%s\n",p);}
 if(IS("realloc")){char*a=malloc(1<<20);a[0]=1;if(!fork()){char*p=malloc(1<<20),*k[16];long x=0,n=1<<20;for(int i=0;i<16;i++){nap(.5);k[i]=malloc(300000);p=realloc(p,n+=1<<20);memset(p+n-(1<<20),i,1<<20);a=realloc(a,n);}for(long i=1<<20;i<n;i++)x+=p[i];printf("%ld %d\n",x,a[0]);exit(0);}wait(&s);printf("%d\n",s);}
 if(IS("mfdseal")){int f=memfd_create("a",0);write(f,"abc",3);fchmod(f,0600);int g=open(".",O_TMPFILE|O_RDWR,0640);write(g,"result\n",7);nap(7);char n[40];sprintf(n,"/proc/self/fd/%d",g);printf("%d\n",linkat(AT_FDCWD,n,AT_FDCWD,"res",AT_SYMLINK_FOLLOW));struct stat st;fstat(g,&st);printf("%o\n",st.st_mode);}
 if(IS("lockwait")){int f=open("l",O_RDWR|O_CREAT,0600);struct flock l={F_WRLCK,0,0,10};fcntl(f,F_SETLKW,&l);char*m=mmap(0,4096,1,MAP_SHARED,f,0);if(!fork()){int r=fcntl(f,F_SETLKW,&l);printf("%d %.0f\n",r,now()-b-.3);exit(0);}nap(8);close(f);wait(0);}
 if(IS("maplock")){int f=open("l",O_RDWR|O_CREAT,0600);flock(f,LOCK_EX);mmap(0,4096,1,MAP_SHARED,f,0);close(f);nap(7);printf("%d\n",flock(open("l",0),LOCK_EX|LOCK_NB));}
 if(IS("renamed")){mkdir("a",0700);int d=open("a",O_PATH),f=open("a/x",O_RDWR|O_CREAT,0600);chdir("a");for(int i=0;i<30;i++){rename(i%2?"../b":"../a",i%2?"../a":"../b");dprintf(f,"%d\n",i);int g=openat(d,"t",O_WRONLY|O_CREAT,0600);dprintf(g,"%d",i);renameat(d,"t",d,"y");nap(.25);}}
 if(IS("dgram")){int p[2];socketpair(AF_UNIX,SOCK_SEQPACKET,0,p);write(p[0],"",0);write(p[0],"ab",2);int e=eventfd(0,0);nap(7);char m[9];printf("%ld",read(p[1],m,9));printf(" %ld\n",read(p[1],m,9));}
 if(IS("bigpipe")){int p[2];pipe2(p,O_NONBLOCK);fcntl(p[1],F_SETPIPE_SZ,1<<20);char m[3000]={1};long n=0,r;while((r=write(p[1],m,3000))>0)n+=r;close(p[1]);nap(7);while((r=read(p[0],m,3000))>0)n-=r;printf("%ld %ld\n",n,r);}
 if(IS("fsize")){struct rlimit r={1000,1000};int f=open("big",O_RDWR|O_CREAT,0600);ftruncate(f,1<<20);setrlimit(RLIMIT_FSIZE,&r);r=(struct rlimit){64,64};setrlimit(RLIMIT_NOFILE,&r);r=(struct rlimit){64<<20,64<<20};setrlimit(RLIMIT_AS,&r);nap(7);getrlimit(RLIMIT_AS,&r);printf("%ld\n",r.rlim_max);}
 if(IS("dumpable")){prctl(PR_SET_DUMPABLE,0);nap(7);printf("%d\n",prctl(PR_GET_DUMPABLE));}
 if(IS("devstdout")){FILE*f=fopen("/dev/stdout","a"),*e=fopen("/dev/stderr","w");setvbuf(f,0,_IOFBF,100);for(int i=0;i<800;i++)fprintf(f,"%d\n",i),fprintf(e,"%d\n",i),nap(.01);}
 if(IS("stdoutnb")){fcntl(1,F_SETFL,O_NONBLOCK);nap(6);printf("%o %o\n",fcntl(1,F_GETFL),fcntl(2,F_GETFL));}
}
