#define main oldmain
#include "t.c"
#undef main
#include <x86intrin.h>
#include <sys/times.h>
#include <dirent.h>
long hi[8];int back[8];
void *mono(void*a){int cs[]={0,1,4,5,6,7,2};double b=now(),own=0;while(now()-b<12){for(int r=0;r<300;r++)for(int k=0;k<7;k++){if(k==6&&r%50)continue;long w=__atomic_load_n(hi+k,5);struct timespec t;clock_gettime(cs[k],&t);long n=t.tv_sec*1000000000+t.tv_nsec;if(n<w||w&&n-w>900000000)back[k]++;else __atomic_compare_exchange_n(hi+k,&w,n,0,5,5);}double o=clk(3);back[7]+=o<own;own=o;nap(.005);}return 0;}
long sum;void*add(void*a){__sync_fetch_and_add(&sum,(long)a);return a;}
pthread_barrier_t bar;void*many(void*a){for(int i=0;i<30;i++){pthread_barrier_wait(&bar);add(a);if(!a)nap(.25);}return 0;}
void*forker(void*a){for(int i=0;i<1500;i++){int p=i%2?vfork():fork(),s;if(!p){if(i%3)_exit(i&127);execl("/bin/true","true",0);}waitpid(p,&s,0);add((void*)(long)s);pthread_t t;pthread_create(&t,0,add,(void*)(long)i);pthread_join(t,0);nap(.005);}return 0;}
int main(int c,char**v){pthread_t t[400];double b=now();int s;
 if(IS("mono")){for(int i=0;i<2;i++)pthread_create(t+i,0,mono,0);for(int i=0;i<2;i++)pthread_join(t[i],0);for(int k=0;k<8;k++)printf("%d ",back[k]);}
 if(IS("storm")){for(int i=0;i<2;i++)pthread_create(t+i,0,forker,0);for(int i=0;i<2;i++)pthread_join(t[i],0);printf("%ld\n",sum);}
 if(IS("many")){pthread_barrier_init(&bar,0,200);for(long i=0;i<200;i++)pthread_create(t+i,0,many,(void*)i);for(int i=0;i<200;i++)pthread_join(t[i],0);printf("%ld\n",sum);}
 if(IS("rem")){signal(SIGALRM,on);alarm(5);struct timespec d={9,400000000},r;nanosleep(&d,&r);alarm(4);struct timeval tv={7,400000000/1000};select(0,0,0,0,&tv);printf("%ld %ld\n",r.tv_sec,tv.tv_sec);}
 if(IS("sigwrite")){int p[2];pipe(p);struct sigaction a={.sa_handler=on,.sa_flags=SA_RESTART};sigaction(SIGALRM,&a,0);size_t n=12<<20;unsigned char*m=malloc(n);for(size_t i=0;i<n;i++)m[i]=i*i>>7;
  if(!fork()){close(p[0]);struct itimerval i={{0,3000},{0,3000}};setitimer(0,&i,0);for(size_t at=0;at<n;)at+=write(p[1],m+at,n-at);exit(0);}close(p[1]);unsigned char*o=calloc(2,n);size_t at=0;long r;while((r=read(p[0],o+at,10000))>0)at+=r,nap(.007);printf("%zu %d\n",at,memcmp(m,o,n));}
 if(IS("pingpong")){sigset_t m,e;sigemptyset(&e);sigemptyset(&m);sigaddset(&m,SIGUSR1);sigprocmask(SIG_BLOCK,&m,0);signal(SIGUSR1,on);int me=getpid(),p=fork();for(int i=0;i<4000;i++){if(p)kill(p,SIGUSR1);i%3==0?sigsuspend(&e):i%3==1?ppoll(0,0,0,&e):pselect(0,0,0,0,0,&e);if(!p)nap(.002),kill(me,SIGUSR1);}if(p)wait(0);sigprocmask(0,0,&e);printf("%d %d\n",fired,sigismember(&e,SIGUSR1));}
 if(IS("vec")){__m512d x[12];for(int k=0;k<12;k++)x[k]=_mm512_set1_pd(k);_MM_SET_FLUSH_ZERO_MODE(_MM_FLUSH_ZERO_ON);for(long i=0;i<700000000;i++)for(int k=0;k<12;k++)x[k]=_mm512_mask_add_pd(x[k],0x5b,x[k],_mm512_set1_pd(k+.25));double r=0;for(int k=0;k<12;k++)r+=_mm512_reduce_add_pd(x[k]);printf("%a %x\n",r,_mm_getcsr());}
 if(IS("names")){int f=open("a\nb",66,0600),g=open("x (deleted)",66,0600),h=open("\xff\xfe z ",66,0600);ftruncate(h,4096);char*m=mmap(0,4096,3,MAP_SHARED,h,0);close(h);nap(6);write(f,"1",1);write(g,"2",1);m[0]='3';system("cat a?b x* *z?|head -c3; rm a?b x* *z?");}
 if(IS("tell")){mkdir("d",0700);for(int i=0;i<50;i++){char n[9];sprintf(n,"d/%d",i);close(creat(n,0600));}DIR*d=opendir("d");for(int i=0;i<9;i++)readdir(d);long at=telldir(d);char*a=strdup(readdir(d)->d_name);nap(6);seekdir(d,at);struct dirent*e=readdir(d);printf("%d\n",e&&!strcmp(a,e->d_name));system("rm -r d");}
 if(IS("fifo")){mkfifo("f",0600);if(!fork()){int f=open("f",O_WRONLY);write(f,"hello",5);exit(0);}nap(6);char m[9]={0};int f=open("f",O_RDONLY);nap(3);read(f,m,8);printf("%s %ld\n",m,read(f,m+6,1));unlink("f");}
 if(IS("fiforeader")){mkfifo("f",0600);if(!fork()){char m[9]={0};read(open("f",O_RDONLY),m,8);printf("%s\n",m);exit(0);}nap(6);int f=open("f",O_WRONLY|O_NONBLOCK);printf("%d\n",f>0);fflush(stdout);write(f<0?open("f",O_WRONLY):f,"hi",2);wait(0);unlink("f");}
}
